# A corrected log lost rows to its stored contract

**Found by** the developers, in [nights after a correction](../../../decisions/learner/releases-across-nights.md).

**Symptom.** After `required_temperature` was corrected by 5 K, a site's 17,617 transitions became 7,901. The next night scored 7 to 28, and 55 to 66 without the stored `signals.json`.

**Cause.** The agent [keeps the first proposal](../../../decisions/import/signal-contracts.md), so that later faults cannot relax it. Its `rests_at` held the old floor, so the new one counted as frozen.

**Fix.** The file also stores when each column last rested. A column is proposed again if the log has another reading at that time, and no long run at a stored rest.
The second condition alone would not do: a rolling export loses its summer's rest, and a later failure would then become one.

**Limit.** A file of an earlier release gets those times at its next import, so a correction before that still needs the file deleted.

**Tests.** `corrected_column_gets_a_new_contract` and `log_without_the_rows_of_a_stored_rest_gets_no_new_contract`.
