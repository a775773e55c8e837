# A fine log with jitter loses transitions (open)

**Known issue (wrong rows or no advice).** If rows are finer than the step and their jitter exceeds `timestamp_tolerance_seconds`, import keeps fewer transitions than 0.3.0 did. Raise that key to the jitter.

**Found by** a tester who compared `check-log` with release 0.3.0, at a step of 900 s.

| Rows | Steps | Transitions in 0.3.0 | Now |
|---|---|---|---|
| Every minute, up to 10 s late | 1,500 | 1,493 | 1,480 |
| Every minute, up to 20 s late | 1,500 | 1,381 | 1,053 |
| Every minute, up to 40 s late | 1,500 | 1,346 | 611 |
| Every 30 to 45 s | 500 | 358 | 237 |

**Cause.** A step starts at its cell's first row, and a transition needs two starts that are one step apart within the tolerance. 0.3.0 searched for such a row.
The report counts the lost transitions as gaps, and does not name the key.

**Test.** `a_fine_log_with_jitter_keeps_nine_in_ten_transitions_without_a_key` is an expected failure. It is the check that
`jitter_of_over_half_the_row_interval_is_no_missing_row` made until e27f795.
