# A corrected log loses rows to its stored contract

**Known issue (a worse policy).** If you correct a whole column of a log, as by an offset, the readings at which it rests count as frozen and are dropped with only a warning, until you delete the site's `signals.json`.

**Found by** the developers, in [nights after a correction](../../decisions/learner/releases-across-nights.md).

**Symptom.** After `required_temperature` was corrected by 5 K, a site's 17,617 transitions became 7,901. The next night scored 7 to 28, and 55 to 66 without the stored file.

**Cause.** The agent [keeps the first proposal](../../decisions/import/signal-contracts.md), so that later faults cannot relax it. Its `rests_at` holds the old floor, and only a change of the task, of `[format]` or of
`equipment_changed` discards it.

**Not tried.** Propose a column's contract again once the rows from which it was proposed have changed, as when none of its `rests_at` values occurs any more. Appended rows must still not relax it.

**Expected failure.** `corrected_column_gets_a_new_contract`.
