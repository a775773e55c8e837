# After a restore under a fast clock, sites refuse the next one (fast-clock-at-restore-blocks-next-restore)

Found by a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**Symptom.** The first `restore` ran with a clock 2 h ahead, and a version was published. A second restore of the same backup onto empty
disks within those 2 h got a lower epoch. Every site reported "the cluster is behind", and the restore did not end.

**Cause.** With no surviving disk, only the clock orders two restores of one backup.

**Why 0.3.0 left it open.** The ledger could raise its epoch above that of a signed manifest from a site. But an outdated restore, such as a
forgotten backup test, looks the same, and could then take the sites from the working cluster. The refusal is the protection against
that. It loses nothing, and a restore after the clock has passed the named epoch succeeds, as docs/recovery.md says.

**Test.** `restore_accepts_the_history_of_an_earlier_restore_under_a_fast_clock`, which is expected to panic.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. The epoch is a counter in the root directory. Test: `each_forced_recovery_skips_the_numbers_of_the_earlier_ones_whatever_its_backup_and_clock`.
