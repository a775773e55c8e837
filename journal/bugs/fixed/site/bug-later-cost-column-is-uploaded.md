# A cost column that a later task introduced was uploaded

Case: `later-cost-column-is-uploaded`. Found by a tester of the site agent.

**Symptom.** A second task read `cost_eur` only in its reward, and a third observed it. Despite `share_costs = false`, the replica got its mean.

**Cause.** Only the first task's cost columns were recorded.

**Fix.** The first task that reads a column decides its role, whichever task that is. A cost that the engineer removes from `cost-columns.json` stays removed.

**Test.** `test_column_that_was_first_read_as_a_cost_is_not_observed`.

**Cost.** `cost-columns.json` has two more optional keys.
