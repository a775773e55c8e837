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
| `plant_checker.py`, 5a5dca6d | Stricter: only an earlier request that undid that version excuses a missing lease |
| `plant_checker.py`, 71440695 | It permits a missing policy after a rollback, as the manual does. It also accepted the undone policy's return, which is now reported. It does not check the 15 s before the removal |
| `minority_cannot_refuse_an_equal_candidate`, deleted | Accepted: two false sites of five are two harmed ones |
| The retry that resets an optional sensor | Weaker than in 0.3.0, and accepted: after two rounds, under 2% of the effect remains instead of none. The reset itself is checked exactly after one round. Under a check, it asserts weights instead of an effect |
| The expected failures of `meters.rs` and `test_supervisor_bounds.py` | They pass with their limits unchanged |
| `a_violation_beyond_the_sensors_range_is_reported` | Its workload gained 20 days of the own controller's gaps. Accepted, but without such gaps `savings` now withholds the violations together with the figure |
| Four checks that [an earlier reading](second-reading-of-the-supervisor.md) missed, in 24914a03 | Restored. A trial still records a block or two after its advice stops being written, and 40 series are stored four times in a step instead of once |
| `overheated_site_without_the_sensor_uses_the_margin_that_the_fleet_shows`, deleted | Accepted: it required [the harm below](#sites-without-the-sensor) |
| `test_no_plant_has_more_violations_under_its_policy_file` | The expected failure passes unchanged, on one seed, and the cause was not isolated |
| `one_wrong_reading_spends_no_budget` | New, and lowered from -10,000 to -300 before it landed. A larger wrong reading does spend the budget |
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
| `Peak load [MW],1.2` above or below a table in kW | Questioned, unlike in 0.3.0 | Read: the unit belongs to the number |
| A column that is always `W` or `K` | Questioned, unlike in 0.3.0 | The same, since it may state a unit |
| A strictly periodic flag that moves the load, such as an hourly soot blower's | Refused, unlike in 0.3.0 | The same, until `duplicates` is set: [two meters give these rows](../decisions/import/sources-and-units.md#sources) |

[Some inputs](../bugs/fixed/import/bug-remaining-units-and-meters.md) are still misread.

## The fleet check

The harmed plants lose 10 to 20 points, and the others gain 0.2 to 0.8. The release's gains spread over 30 points. The figures are losses in points.

| Harmed plants, false judges | True mean | The gate at eb513c51 | At e001bd7d |
|---|---|---|---|
| 31 of 120, none | 3.5 | -0.4 | 3.5 |
| 54 of 120, none | 6.3 | -0.3 | 7.4 |
| 59 of 120, 30 who report the median | 10.1 | -0.3 | 9.2 |
| 5 of 12, 3 | 7.0 to 8.3 | -0.5 | 6.3 |

Among equal plants, such harm [still passes](../decisions/learner/minority-loss-at-equal-plants.md).

## The supervisor

A plant with random weather and a lag of four steps ran under `advise --live` for 28 to 120 days, in 49 scenarios. The first run was before the smoother landed, on seed 7 or 8. Its findings were
fixed, and the second is on seed 9 or 11. Each cell is the true loss in percent, overall and in the worst fortnight.

| Scenario | First | Second | Remark |
|---|---|---|---|
| Advice costs 20% more, under constant, drifting, daily, hourly or falling prices | Up to 1.3, 4.7 | Up to 1.1, 3.1 | |
| The same beside unlogged events of +50% and +100% | Up to 1.5, 5.3 | Up to 1.9, 6.6 | |
| Advice causes events of +400% for 2.5 hours | 2.6, 6.1 | 3.6, 5.2 | One event is 3% of a fortnight |
| Advice causes spikes ten times the plant's own | 10.9, 20.8 | 3.7, 12.6; 2.0, 4.6 | They were excused by their number |
| One spike of 12% of a fortnight, every 15 days | 7.9, 13.1 | 3.4, 12.6 | Each counted as a wrong reading. Now a reading that is 100 times too large, every 25 days, pauses 47% of the steps |
| Advice causes 22 unlogged hours at +150% | 10.7, 30.0 | 7.0, 23.7; 4.7, 9.4 | `savings` reported +3.4%, and now gives no figure |
| Advice causes 40 unlogged minutes at +1,200% | 8.3, 16.3 | 9.1, 14.5 | Within the allowance for unknown rewards. `savings` gives no figure |
| Harm with a time constant of two days | 9.6, 11.1 | Not run | `savings` reported +2.0%. It exceeds `settling_hours`, which is a stated limit |
| Cost that is deferred into the hours after advice | 6.1, 11.8 | Not run | The same limit |

Without harm, a daily price of 0.7 to 1.3 spent the budget in 45, 1 and 2% of the steps on seeds 7 to 9. Pump losses that the own controller covers caused violations in up to 0.8% of the steps.
A stuck or drifting sensor caused none. A sensor whose gain fell to 0.3 before a pump loss, or that drifted while the demand rose, hid violations in 40 and 28% of the steps.
The bugs were [unlogged harm](../bugs/fixed/supervisor/bug-unlogged-harm-within-allowance.md), [spikes and wrong readings](../bugs/fixed/supervisor/bug-spike-or-wrong-reading.md) and [faulty sensors](../bugs/fixed/supervisor/bug-sensor-fault-hides-violations.md).

Without faults, the plant saves 2.6 to 3.1% on six seeds, and 0.9% on seed 11. Under 0.3.0 it saves 2.0 to 2.4% on all seven.

## Sites without the sensor

Twelve pump plants trained with `local`, and six had the remote pressure sensor. Their resistances were lognormal around 2.5, with a deviation of 0.35. A plant without the sensor, whose operator
keeps 0.5 bar of surplus, then ran under advice for 21 days. The cells are its violating steps, in percent, on seeds 1 to 4.

| Assumed drop | Resistance 4.5 | Resistance 6 |
|---|---|---|
| A multiple of the envelope, at 88558516 | 0, not run, 0, 0 | 0, not run, 0, 0 |
| A prediction bound that may lie below the envelope, at fe84b157 | 0, 0, 27, 10 | 0, 33, 42, 17 |
| At least the envelope again, at a21b35ea | Not run, 0, 0, 0; and 0 on seed 5 | The same |
