# Full disks failed a run with a reference command, instead of delaying it

Case: `full-disks-fail-run`. **Found by** a tester of the core of 0.4.0.

**Symptom.** With both followers' disks full, the run failed within seconds, since no majority reproduced the score.

**Cause.** A failure to write the task's copy counted as the check's answer.

**Fix.** A check that fails on a node with a full disk counts as no answer, so the driver repeats the step.

**Test.** `check_that_fails_on_full_disks_delays_the_run`.

**Cost.** A check that is really broken fails the run only once the disk has space.
