# A standby boiler's meter stops all advice (partly open)

Found by a tester of the supervisor's fixes.

**Symptom.** Two boilers with a meter each alternate weekly, in the log and live, and the reward is the sum of both. Without a trial, `advise --live` declined 4,021 of 8,064 steps
with "first_meter is frozen". 0.2.0 advises all of them. With the district-heating template and a second fuel meter, a third of the steps got advice.

**Cause.** Each meter was judged by itself. `MeterTimeout` allows four times its longest recent interval, and weekly rests are too rare to count as regular.

**Fix.** `crates/task/src/sensors/standby.rs` serves import and live rows. A constant meter is on standby if the reward's other meters have gained half to four times the cost that it lost,
and both amounts are at least a third of their earlier cost. The prices come from evaluating the reward, so the meters may have any units. Standby ends when the meter increases or its
successor has been idle for three hours, and is suspended while the successor is overdue. All 8,064 steps now get advice.

The supervisor then took the main meter for stalled, so that the reward stayed unknown. `MeterProfile::is_updated` now uses the successor's updates.

Of 48 times of day, with a daily cycle and a morning peak, and meters that are updated each step / each hour:

| Case | Right |
|---|---|
| A full changeover, also with an overlap or a ramp of 2 h; one of two parallel boilers stops; a test run of 1 h | 48 / 48 |
| A peak boiler with 30% of the load stops | 31 / 29 |
| One with 20% stops | 2 / 13 |
| A changeover with a ramp of 4 h | 0 / 24 |
| A stuck fuel or pump meter is found as soon as before, beside a pump or a parallel boiler | 48 / 48 |
| A stuck main meter is found as soon as before, beside a daily peak boiler with 45% of its cost | 46 / 42 |

**Rejected.** Exempting a meter whenever another one increases would hide a stuck fuel meter beside a pump meter. With a third of the lost cost instead of half, the last row was 36 / 32 of 42.
Using the successor's updates also where the log shows the rests divided live rows and the log differently: with a daily changeover, a harmful policy lost 7.9% instead of 1.5%.

**Tests.** `crates/task/tests/import/standby.rs`, `a_meter_is_not_frozen_while_a_second_meter_records_its_consumption` and `a_trial_continues_while_the_main_meter_is_on_standby`.

**Cost.** A meter that fails just as another one gains half of its cost, or that fails on standby and then resumes only a part of the load, is missed while the other one runs.
Without a trial, a successor that is 5% cheaper than the logged boiler hid a loss of 26% of the avoidable cost. A single boiler that becomes 5% cheaper hides as much, with or without this fix.
In a trial, such a loss was 5.0% after a takeover, and 4.6% with a single boiler.

**Open.** A boiler that stops gradually or had under about 30% of the cost is still frozen, since the others' rise is within what the load explains. So is one whose successor costs under half
as much, or rests for three hours. `keep_suspect_values` exempts such a meter. The expected failure is `a_peak_boiler_may_stop_gradually`.
