# A held live feed hid violations between steps

Case: `live-on-change-violation-ignored`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** A long-layout feed with `hold_seconds` reported a flow of 1.9, above its bound of 1.2, for 240 s of each step. All 49 answers had setpoints.

**Cause.** Lines between two rows only updated the held values, and constraints were evaluated only for rows.

**Fix.** Each sample between two rows is evaluated as `control` evaluates a poll. The next row carries the first violation, which starts the
fallback and is charged, also if the plant has tripped since. Lines within the timestamp tolerance are one sample, so a constraint
on two tags is not judged when only one has changed. Answering the sample itself was rejected: late in a step it would begin
the next one, without a reward.

**Tests.** `a_violation_of_held_values_between_two_rows_reaches_the_next_row`, `a_violation_between_the_rows_of_a_held_feed_starts_a_fallback`.

**Cost.** Two evaluations of the task's expressions for each sample. Control returns with the next row, not at once.
