# `backup` replaced a backup that held a withdrawal which the cluster had lost

Case: `backup-replaced-after-disk-rollback`. **Found by** a tester of the operator's tools. 0.2.0 has it too.

**Symptom.** All replicas' disks returned to the morning's snapshot. The next backup overwrote the only copy of a withdrawal, a revocation and an enrolment.

**Cause.** With an equal epoch and a shared latest version, the guard assumed that nothing could be lost.

**Fix.** The releases and the last operator's change are always compared.

**Test.** `test_backup_is_not_replaced_after_every_disk_has_reverted_to_a_snapshot`.

**Cost.** Each backup reads the lists of releases and changes. Uploads of a round that published no version, and an enrolment with an earlier token, are still
compared only across epochs.
