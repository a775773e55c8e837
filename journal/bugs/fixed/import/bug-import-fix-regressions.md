# The first fixes of import broke ordinary files

**Found by** a tester of those fixes, who compared them with the two earlier builds. None was released. Each has a test in
`crates/import/tests/import/misreadings.rs` or `tests/test_init.py`.

| Case | The rule that was too broad | Now |
|---|---|---|
| `reward-doubled-at-setpoint-change` | A step started one row earlier only if that row had a setpoint, so its two ends could disagree | Decided once for each series |
| `column-hold-loses-log-after-outage` | A row with only a reward could start a chain | Rewards join the sensors' rows |
| `init-treats-other-interval-as-jitter` | Any interval within 20% of the step was jitter | Its mean must be within 1% |
| `zone-name-in-header-read-as-utc` | Any word `GMT` made a column UTC | Only names such as `UTC time` |
| `thousands-point-read-as-fraction` | A comma-delimited file never inherited a decimal comma | It does, under the same header |
| `trailing-time-column-wrong-neighbor` | Convention decided where both ends could be values | The number of columns decides first |
| `switch-booleans-dropped` | One fraction, or any unit, ended a column's booleans | Not for a range of 0 to 1, or an unknown unit |
| `long-tag-with-currency-dropped` | An exact name anywhere excluded a similar one everywhere | Only in the same period |
| `sawtooth-level-read-as-meter` | Any fall to under half was a restart | It must end within 1.5 usual increases of 0 |
| `omitted-trailing-comma-refused`, `footer-lines-refuse-log` | Ten full rows made every short one damaged | Only if the last column usually has a value, and the row has a time |
| `init-takes-sensor-for-quality` | Any `TAG quality` was a quality | Its value must look like one, and an exact name wins |
| `metadata-row-read-as-units` | A slash marked a row of units | Only a degree-like or invalid character |

A second tester found that four of these repairs broke other files:

| Case | Cause | Now |
|---|---|---|
| `sensor-outage-sums-rewards` | A row took all rewards up to the next row with a sensor | Only those of its step |
| `cut-row-before-empty-column` | A padded row counted as evidence that rows are short | Over 30 padded rows in a run make the next short row damaged |
| `daily-meter-with-night-load` | A restart had to end near 0 | Or be the only fall in 23 hours |
| `live-similar-tag-read-as-sensor` | A stream cannot see a later overlap | There, a certain name excludes the others for good |

A second cut row within 30 rows of the first, or one among a file's first 31, was still read if only an empty last field was missing, because only earlier rows
counted. Now up to 64 later rows count too: an isolated short row is damaged if it is the only one, or if there are 20 padded rows for each short one. That ratio keeps
such rows below the 5% that refuse a log. The tests are `short_row_is_damaged_near_the_start_of_an_export_that_writes_its_empty_fields` and
`rare_short_rows_are_damaged_but_runs_and_frequent_ones_are_read`.

The lesson: each rule was written against the one file that showed its bug, and the existing tests had no near miss on the other side.

**Limits.** A live stream cannot read ahead. Adjacent cut rows at a file's start, or a cut last row of a file with at most 31, look like one of Excel's unpadded blocks.
