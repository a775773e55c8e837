# Rows that were 301 s apart drifted out of their trial blocks

Case: `slow-logger-shifts-trial-blocks`. **Found by** a tester of the site's programs.

**Symptom.** For a true saving of 66,751, `savings` reported 12,443 with an interval that ended at 25,952. 0.2.0 has the bug too.

**Cause.** Import joins rows that are a step apart within 1%, but kept only each segment's first time. Every user counted steps from there, so the
error grew by 4.8 minutes a day. The same times select the own controller's rows for each night's baseline, and the dither's levels.

**Fix.** `Log` keeps each row's timestamp, and the savings, the violation rates, the night's fit, the plant's page and the writers read it. Splitting the
segments instead would have cut them to 150 rows or fewer. The learner still counts steps, since it only orders and selects windows by them.

**Test.** `rows_of_a_slow_or_fast_logger_stay_in_their_blocks` measured -0.3% for a true 10% before the fix.

**Cost.** A log in memory takes 8 more bytes for each row.
