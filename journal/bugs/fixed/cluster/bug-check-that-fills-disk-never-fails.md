# A reference command that filled the disk was repeated for ever

Case: `check-that-fills-disk-never-fails`. **Found by** a tester of the fixes for full disks; 0.4.0 did not have it.

**Symptom.** The run was still running after 100 s, and each replica's disk was filled in turn.

**Cause.** A check's failure counted as no answer if the disk had been full in the last 8 s, even if the command itself had filled it.

**Fix.** The node probes the disk again after the failed check's files are removed. If it then has space, the failure is the check's answer.

**Tests.** `test_run_fails_if_its_check_fills_the_disk`, `probe_ignores_a_disk_that_was_full_a_moment_ago`.

**Cost.** One small write after each failed check.
