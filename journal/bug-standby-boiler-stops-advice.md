# A standby boiler's meter stops all advice (open)

Found by a tester of the supervisor's fixes.

**Symptom.** Two boilers with a meter each alternate weekly, in the log and live, and the reward is the sum of both. Without a trial, `advise --live` declines 4,021 of 8,064 steps
with "first_meter is frozen". 0.2.0 advises all of them, and so does this version if only one boiler is used. With the district-heating template and a second fuel meter, a third of the steps get advice.
The saving is lost, but the plant is not harmed, since its own controller acts.

**Cause.** `FrozenDetector::push_row` in `crates/task/src/rows/frozen.rs` judges each meter by itself. `MeterTimeout` allows four times its longest recent interval, and a rest raises that
at most fourfold. Regular rests are exempt only once there are ten, and one per 1,000 rows, which weekly ones never reach. That the reward's other meter has taken over is not considered.

**Possible repair, not tried.** Treat a meter's constant run as explained, like one after a switch-off, if another meter of the reward has risen in rate since its start by enough that their summed cost
continues. Decide that once for live rows and for import (`crates/task/src/sensors/faults.rs`), which must agree. Exempting a meter whenever another one increases would be wrong:
a stuck fuel meter beside a working pump meter would then look like a saving.

**Test.** The expected failure is `a_meter_is_not_frozen_while_a_second_meter_records_its_consumption` in `crates/task/tests/import/frozen.rs`.
