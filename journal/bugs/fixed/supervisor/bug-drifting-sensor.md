# A drifting sensor gives a false margin

Cases: J22. **Found by** a reader of the journal.

**How it showed.** On a test plant, a drift of 0.1 K a day put 22,468 of 34,560 steps beyond the true bound, by up to 10.7 K.

**Cause.** The supervisor trusted the reading.

**Fix.** Each night predicts a constraint under the own controller. Where the own controller's blocks show more margin than the
log's 95% quantile, up to twice the excess is subtracted. With two lags of up to an hour each, violations fell from up to 22,468
to at most 1.

**Test.** `a_drifting_sensor_gives_no_false_margin`.

**Still open.** With two lags of three hours, the attempt only cut 6,820 violating steps to 6,299: the constraint has not settled
when the own controller's block ends. `a_drifting_sensor_of_a_slow_constraint_gives_no_false_margin` is expected to fail. A longer
`block_hours` or a fitted lag are untried. A drift within the log's scatter cannot be seen.

**Cost.** Three field fleets of 8 after 60 trial days, one run each, saved 6.4, 3.6 and 6.1% before, and 6.7, 3.6 and 5.7% after.
Their worst 14 days went from +0.6, +1.2 and +1.7% to +1.5, +1.7 and +1.8%.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. Blocks now follow `supervisor.settling_hours`, and `a_drifting_sensor_of_a_slow_constraint_gives_no_false_margin` passes with
18 hours. A drift within the scatter of the log remains a limit.
