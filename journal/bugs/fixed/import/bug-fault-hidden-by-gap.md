# Gaps and daily restarts hid a sensor's fault

**Found by** a tester of release 0.2.0. The tests are in `crates/import/tests/import/misreadings.rs`, unless another file is named.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `frozen-sensor-hidden-by-gaps` | A constant run ended at each gap or unusable value | It counts the readings of a series, across both | `missing_row_or_cell_...` |
| `outage-zeros-after-gap-kept` | The jump to 0 was unknown after a gap | It is measured from the last reading within 12 steps | The same |
| `daily-meter-reset-kept` | Over 5% of decreases made the column no meter, so each reset became a positive reward | A fall to about 0 is a restart, and counts neither against being a meter nor as noise | `counter_that_restarts_...` |

The case's counter rose 16 times a day. One with 7 increases then passed for a noisy frozen meter, which is why restarts also end that rule's run.

**Cost.** The readings of 0 after a restart are dropped with it.
