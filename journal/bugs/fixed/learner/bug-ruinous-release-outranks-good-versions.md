# A release from wrong logs outranked later versions after their correction

Case: `ruinous-release-outranks-good-versions`. **Found by** a tester of the night's result.

**How it showed.** A release of -521 stayed for two nights on corrected logs, although later versions scored 21.

**Cause.** Only the best-run quarter's logs show a loss beyond the optimum, and the trimmed score omits them.

**Fix.** The merge detects that logs on which the policy depended were corrected. It trains a new policy, and earlier versions count as no gain. See [the decision](../../../decisions/learner/releases-across-nights.md).

**Tests.** `corrected_logs_restart_the_policy_once`, `test_release_from_wrong_logs_is_replaced_after_their_correction`.

**Cost.** That run publishes two untrained versions, which cannot be released.
