# An abandoned recovery hid the current archive

Case: `abandoned-epoch-shadows-archive`. **Found by** a tester of the operator's tools.

**Symptom.** Spare replicas of an abandoned recovery had written `epoch-1`. A later `recover URL` took that, and lost two runs that `epoch-0` had.

**Cause.** The highest epoch with a segment won.

**Fix.** The root records abandoned epochs. Even with an outdated root, an unfinished recovery gives way to an earlier epoch whose end it lacks, and contributes only its withdrawals and revocations. See [the decision](../../../decisions/cluster/irreversible-steps.md).

**Test.** `test_abandoned_epoch_does_not_hide_the_archived_history`.
