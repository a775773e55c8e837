# A trial's earlier blocks vanish once the live rows name their series

Case: `trial-lost-when-series-is-named`. **Found by** a tester of the site.

**Symptom.** After 30 days from a feed without a series and 15 with one, `savings` counted 15 days.

**Cause.** The record without a name counted for a log's only series only while that series had no record of its own.

**Fix.** Both records count, also when the own controller's rows are selected. A block in both is the policy's if either says so.

**The supervisor** also started its budgets again under the new name. Now the only series that gains or loses a name keeps its budgets and
fallbacks (`a_spent_budget_stays_spent_when_the_series_gains_a_name`). Its trust region starts anew, since the name could be one of several loops'.
A change from one name to another cannot be told from a new episode, and still starts a new supervisor.

**Test.** `a_saving_depends_neither_on_the_stored_step_nor_on_a_later_series_name` in `crates/supervisor/tests/plant/trials.rs`.
