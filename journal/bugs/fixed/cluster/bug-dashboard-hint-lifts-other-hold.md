# The dashboard's advice ended another task's hold

Case: `dashboard-hint-lifts-other-hold`. **Found by** a tester of the fixes to the ledger.

**Symptom.** A further task's overview advised `pessimist releases resume`, which applies to the first task.

**Cause.** Only the command line added `--task` to its advice.

**Fix.** With several tasks, the pages add it to the advice on a hold, a run's outcome and a site's problems.

**Test.** `tests/operations/test_dashboard_hints.py`.
