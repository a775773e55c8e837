# One missing row moved all later rows of a fine export off the multiples of the step (open)

Case: `short-gap-shifts-import-grid`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** A one-minute export lacked the minutes 0 to 3 once. The remaining 1,900 of 2,000 rows were then at minute 4, so a setpoint from minute 0 was paired with a
transition and a reward that mostly belong to the next one.

**Cause.** `select_chains` tried only the first multiple of the step after a gap. If that row or its successor was missing, the chain started between the multiples, and stayed there.

**Failed attempt** (a5650a8, reverted). It tried the multiples in the next six steps too. A tester found that this dropped good transitions (`grid-search-drops-rows`):

| Log | Before | With it |
|---|---|---|
| One row per step, stamped 1 to 8 s late | 3,417 | 3,048 |
| A complete export at minute 2, beside recorded rows for 2 steps in 7 | 1,999 | 289 |
| That export, beside an optional tag on the multiples that starts later | 1,999 | Refused |

It moved to rows of the same chain, and to chains that were short or had no sensor values, and discarded the rows before them.

**Why it was not repaired.** Chains do not overlap, so each return to the multiples gives up the part of a step between the two phases. Even a correct search therefore loses
transitions in every fine export with short gaps. A fix must accept that cost, and move only to a chain that has the required values and is at least as long.

**Tests.** `a_fine_log_returns_to_the_multiples_of_the_step_after_a_short_gap` is an expected failure. `a_logger_with_latency_or_a_new_phase_keeps_its_rows` fails with the attempt.
