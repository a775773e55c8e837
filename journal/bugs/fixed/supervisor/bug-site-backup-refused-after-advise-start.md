# A site's backup just after the start of `advise --live` made all later ones fail

**Found by** a tester of the operator's tools. 0.2.0 has no site backup.

**Symptom.** After a backup between a feed's history and its first current row, each later backup to that directory said that the intact supervisor's state
"is missing, damaged or was started anew".

**Cause.** The [backup's guard](bug-site-backup-replaces-state.md) assumed that advised periods and blocks are never removed. The newest row of a history is stored
in case a delayed feed acts on it, and removed by the first current row. `control` likewise takes back advice that it could not write.

**Fix.** Both states mark a period or a block that only the latest row supports, and the guard does not require that one.

**Rejected on paper.** Ignoring each series' last period would disable the guard without a trial, where months of advice are one period.

**Test.** `the_states_continue_a_copy_with_advice_that_was_taken_back`.

**Cost.** One more optional field in each state.

## A history that first looks followed

**Cause.** Its periods and blocks were stored without the mark. If later rows ignored the advice, the warm-up removed them, and the guard refused each backup to a directory that held them.

**Fix.** Each save during such a warm-up marks all records that it has added. The first save after the warm-up, and the last one of `advise`, remove the marks.

**Tests.** `the_state_continues_a_copy_from_a_history_that_first_looked_followed` and `the_records_of_a_followed_history_are_required_once_its_process_has_ended`.

**Cost.** Another optional field in each state. The guard does not protect those records in a backup that was made during the warm-up, or after a crash in it.
