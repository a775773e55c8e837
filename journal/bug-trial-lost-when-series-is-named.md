# A trial's earlier blocks vanish once the live rows name their series

Case: `trial-lost-when-series-is-named`. **Found by** a tester of the site.

**Symptom.** After 30 days from a feed without a series and 15 with one, `savings` counted 15 days.

**Cause.** The record without a name counted for a log's only series only while that series had no record of its own.

**Fix.** Both records count, also when the own controller's rows are selected. A block in both is the policy's if either says so.

**Limit.** The live supervisor does not know the log, so it still starts its budgets again under the new name.
That is still open. The expected failure is `a_spent_budget_stays_spent_when_the_series_gains_a_name`.

**Test.** `a_saving_depends_neither_on_the_stored_step_nor_on_a_later_series_name` in `crates/advice/tests/plant/trials.rs`.
