# A site's first run uploaded a cost column

Case: `first-run-uploads-cost-column`. Found by a tester of the clients.

**Symptom.** A site enrolled with a task that had `cost_eur` only in its reward. Its first run had another task, which observed that column, and the site uploaded its mean.

**Cause.** `enrol` recorded the consent to a column, but only a run recorded its role.

**Fix.** `enrol`, `check-log` at an enrolled site and the agent's check of a task record the roles too. Such a record is provisional until the next run,
so that a site which has lost its data directory still takes the costs from the task of its last upload.

**Test.** `test_column_that_was_first_read_as_a_cost_is_not_observed`.
