# A night without a better candidate failed

IDs: R1, R2. **Found by** CI, and by the year benchmark (14 of 1,060 nights, and 12 of 96 for single plants).

**How it showed.** `test_the_cost_falls_over_several_nights_and_releases_reach_the_plant` failed when all four rounds of a night were
refused, and `runs start --wait` exited with 1.

**Diagnosis.** In that log, new rows had put the latest version 1.6 points below the best one, with a tolerance of 1.3. Every candidate
scored below the latest version: by 0.65, 1.36, 0.14 and 0.02 points as the step shrank. So the learner's direction was one in which the
check falls, and the gate's decisions were right for those scores. The plants kept the best version. The bug was to report that as a failure.
The stricter rule of 5bc6d82 played no part.

**Fix.** A run that published nothing succeeds, with `has_kept_release`, if the gate refused most of its rounds and a policy for its task
is released. It says that the release stays. My first version used the outcome `not_better`, for which readers of 0.2.0 expect a best
version, and accepted one refusal among nine failed checks; a tester of the fix found that.

**False refusals.** The unreleased rule that a candidate keep three quarters of the gain over the untrained policy refused candidates within
2% of the best version: 94 of 209 checks in one run of the history checker. The brief defines the tolerance on the score (J15), so I removed the
rule with its two tests, and the fault test's check is again that of 0.2.0. A large constant in a command's score widens the gate, as it did then.

Where the check itself prefers a worse version, the refusals are false. That is [another bug](../../open/bug-fleet-check-prefers-early-version.md).

**Second reading of 5bc6d82.** Its bound on the gap to the best version came from the run's first manifest, also after the check had been
replaced, so it was in the wrong unit. It now applies only under the same check. I tried removing the bound, since the
[new comparison](../learner/bug-false-evaluators.md) covers a false quarter. It stays, because it also limits a larger minority.

**Tests.** `night_without_a_better_candidate_keeps_the_release_and_succeeds`, `recovery_continues_after_the_check_is_replaced_during_a_run`,
`night_of_mostly_failed_checks_fails_despite_a_refusal_by_the_gate`, `test_gate_refuses_only_a_drop_of_over_two_percent_and_the_night_succeeds`.

**Cost.** A script that took exit status 0 for a new version must read `released_version`, as it already had to after `not_better`.

The control test of R1 passed 30 of 30 runs under CPU load.
