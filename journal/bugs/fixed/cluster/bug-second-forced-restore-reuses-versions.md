# A second forced restore, from a newer backup, reused version numbers

**Found by** a tester of the operator's tools, in the unreleased 0.3.0. 0.2.0 has it too.

**Symptom.** A forced restore of an older backup jumped to version 7166. A forced restore of a newer one skipped nothing, and published other
versions 7167 and 7168. Sites that had seen 7169 never trained again.

**Cause.** `start_epoch` counted its bounds from the backup's last round, so an older backup had the higher bound.

**Fix.** The bounds are at least 100 for each second since the first version, which all backups share. One node applies `StartEpoch` and the others
get a snapshot, so the rule needs no new ledger version.

**Test.** `forced_restore_of_a_newer_backup_skips_the_numbers_of_an_earlier_forced_restore`.

**Cost.** Larger numbers after a forced restore or a withdrawal during a restore: 3.2e9 for each year of the cluster's age.

**Left open in 0.3.0.** A backup from before the first version lacks that time, and can skip more than a later restore does:
`forced_restore_skips_the_numbers_of_a_forced_restore_from_before_the_first_version`. Counting from 1970 would cover it, with 12-digit
numbers after every forced restore; that was not tried. A withdrawal during a restore adds the bound to the last release's number, so after two such
withdrawals a third restore's can have a lower number. That is a regression of this fix, which its tester reproduced (`third-restore-withdrawal-has-lower-number`): 86,403,610 against a lost
172,803,987. The plants still ended their policy, also a held one that was offline, since agents compare epochs and times too. A repair changes a replicated rule, and the old bug was worse.
The expected failure is `withdrawal_during_a_third_restore_follows_those_of_two_earlier_ones`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. A skip depends only on the epoch, which the root counts. Tests: `each_forced_recovery_skips_the_numbers_of_the_earlier_ones_whatever_its_backup_and_clock` and `test_each_forced_recovery_uses_new_version_numbers`.
