# A corrupt copy of a task's files was deleted and not replaced

Case: `corrupt-task-files-not-replaced`. **Found by** a tester of the cluster's core.

**Symptom.** A run found one of two copies corrupt. The loss of the other disk then lost the task's files, while `audit` passed.

**Cause.** The repair loop listed only models and the latest merge state. Only the daily scrub covered bundles.

**Fix.** The loop also lists each bundle, and the merge state that production keeps during an experiment. So every replica gets a bundle within seconds. `audit` downloads the active and the proposed ones.

**Test.** `tests/operations/test_task_files.py`.
