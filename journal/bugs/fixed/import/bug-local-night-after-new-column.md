# `local` refused a task with a new column

**Found by** the test suite, on the unreleased 0.3.0.

**Symptom.** After a column was added to task.toml, every site failed with "the task reads a column that the site does not share".

**Cause.** `local` gave consent by deleting `shared-columns.json`. Since [a missing record means the last upload's columns](bug-consent-after-upgrade.md),
that restored the old task's consent instead.

**Fix.** `local` records the current task's columns. An explicit `shared_columns` still restricts them.

**Test.** `test_night_after_a_change_of_columns_is_not_compared_with_the_old_tasks_score`, unchanged. No cost.
