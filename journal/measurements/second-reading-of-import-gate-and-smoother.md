# Second reading of import, the gate and the loss smoother

A reader who wrote none of the changes since 123591f compared their tests with the earlier ones, and then ran the binary on inputs and a simulator of their own.

## Changed tests and stated limits

| Change | Verdict |
|---|---|
| `few_slow_sites_at_most_double_the_night`, replaced by a test with a finish-by time | The limit holds: 120 s and 14 uploads of 8.8 s exceed 206 s. But no test checked a share under a finish-by time. Restored: every site is merged within 206 s, and in a third of the rounds within 400 s. Without a finish-by time, the night still takes 265 s |
| A full copy-on-write disk | Accepted: no byte can be made durable. The new case checks the cause, the acknowledged changes and the resumption |
| A wrong clock at the start | Both expected failures pass unchanged, with one more offset. The two histories are right |
| A first cycle that loops | The expected failure passes unchanged |
| `max_errors.txt` | Three rows find a freeze later than at 123591f. No cell exceeds that of 0.3.0, so accepted |
| Jitter in `time.rs` | Stricter: the counts need no key |
| `row_agreement.rs`, `rows.rs`, `live_feeds.rs` | Stricter: they cover the repeated hour again |
| `metadata_above_the_header_is_no_row_of_units` | Accepted: the old cases required that a stated unit be ignored |
| Meters that alternate evenly | Undecidable. So are meters that take turns as boilers do, which the limit omitted |
| Ten similar failures of a meter | Undecidable from the log. `control` asks to confirm the limit |
| A change within a logger's pauses | Undecidable, and the choice is that of 0.3.0: after three pauses, 70 stands for 90 without a warning. The proposal also bridged a lost export, which is decidable. Fixed |
| A legend in another file or sheet | Decidable. Fixed |
| `plant_checker.py` | Stricter: only an earlier request that undid that version excuses a missing lease |
| A constant gain error; three dithering sites of twelve | Accepted: each has two histories with the same logs |
| `loss_of_the_median_plant_leaves_at_least_five_published_rounds`, deleted | Accepted: it required published losses |

## Import

252 generated logs were read by 0.3.0 and by c47eb754. Each fix has a test in `sources.rs` or `lost_updates.rs`.

| Input | Result | Now |
|---|---|---|
| Three pauses within a file, then a lost export | A setpoint of 70 for 90, in 474 transitions | They are dropped |
| A second meter every 15 or 60 minutes, with three times the load | Merged | Refused |
| A row every minute, up to 20 s late, with a column such as `host` or `burner` | Refused, unlike in 0.3.0 | Read |
| `load/MW`, `'load': 'MW'`, `AI3,load,300,MW`, `Leistung in MW`, a column `unit_of_load`, a legend in its own file | Ignored | Converted or questioned |
| Operators' initials beside the load, one of them `MW` | Those rows were multiplied by 1,000, even with `unit` | Questioned |
| A meter that rests on each of 7 nights, or 8 weekends | 1,371 and 11,513 transitions, against 2,015 and 12,665 under 0.3.0 | All are kept |
| A peak boiler with 30% of the cost, which ran five times | 58% of the transitions are dropped, as by 0.3.0 | The same, until `max_constant_seconds` is declared |
| `Peak load [MW],1.2` above or below a table in kW; a column that is always `W` or `K` | Questioned, unlike in 0.3.0 | The same, since each may state a unit |
| A flag with a period of at most two steps that moves the load | Refused, unlike in 0.3.0 | The same: two meters give these rows |

[Some inputs](../bugs/open/bug-remaining-units-and-meters.md) are still misread.
