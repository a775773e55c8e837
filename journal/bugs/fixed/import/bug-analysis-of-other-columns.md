# A site judged a release on another task's columns

Case: `stale-analysis-after-columns-change`. **Found by** a tester of release 0.2.0.

**How it showed.** After only `columns.reward` changed, a plant adopted with the old column's estimate of 13.8%, instead of vetoing.

**Cause.** The cached analysis was keyed by the task's hash, which omits `[columns]`. So was a slow site's prepared trainer.

**Fix.** The analysis's key includes the columns, and a prepared trainer needs the same task text. The case seemed to pass on the newer
code, but only because its plant never adopted. It now checks the veto's reason.

**Test.** `a_task_that_differs_only_in_its_columns_gets_its_own_analysis`.

**Cost.** After any edit of the task file, a slow site prepares again.
