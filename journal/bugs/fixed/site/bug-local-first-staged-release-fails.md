# A night that staged the first release exited with 1

Case: `first-staged-release-fails-night`. **Found by** a tester of the [fix for staged nights](bug-local-waits-for-staged-release.md). In 0.4.0 that night hangs.

**Symptom.** "error: run 2 released version 4 to the pilots".

**Cause.** Every outcome counted as a failure while the fleet had no release of the task.

**Fix.** The pilots' candidate counts as a release.

**Test.** `test_night_with_a_staged_release_waits_only_for_the_pilots` now checks the exit status.
