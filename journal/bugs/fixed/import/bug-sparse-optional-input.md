# A sparse optional input was read as 0

Case: `sparse-optional-input-reads-as-zero`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** With an hourly `price` and no `hold_seconds`, every reward was 0. With a `burner` that is blank while the plant is stopped,
1,200 stopped rows were trained on.

**Cause.** The [fix for a newly recorded tag](bug-optional-tag-drops-history.md) made every optional column absent that has readings on
under half of the rows, also in exports.

**Fix.** An action, or an input of the reward, of `running`, of a constraint or of a required value, stays present if an export has a reading of it.
It also stays if only `control` has it, and read it on most rows, even as `unavailable`.

**Test.** `a_sparse_input_of_the_reward_or_of_running_is_not_read_as_zero`.

**Cost.** As in 0.2.0, a new export with such a column drops the rows of older exports without it.
