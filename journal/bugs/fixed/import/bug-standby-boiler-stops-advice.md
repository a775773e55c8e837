# A standby boiler's meter stops all advice

Found by a tester of the supervisor's fixes.

**Symptom.** Two boilers with a meter each alternate weekly, in the log and live, and the reward is the sum of both. Without a trial, `advise --live` declines 4,021 of 8,064 steps
with "first_meter is frozen". 0.2.0 advises all of them, and so does this version if only one boiler is used. With the district-heating template and a second fuel meter, a third of the steps get advice.
The saving is lost, but the plant is not harmed, since its own controller acts.

**Cause.** `FrozenDetector::push_row` in `crates/import/src/rows/frozen.rs` judges each meter by itself. `MeterTimeout` allows four times its longest recent interval, and a rest raises that
at most fourfold. Regular rests are exempt only once there are ten, and one per 1,000 rows, which weekly ones never reach. That the reward's other meter has taken over is not considered.

**Failed attempt (634e326 and 9b17c01, undone).** A constant meter was on standby if the reward's other meters had gained half to four times the cost that it lost, and both amounts were
at least a third of their earlier cost. Standby ended when the meter increased or its successor had been idle for three hours. The supervisor used the successor's updates meanwhile.
All 8,064 steps got advice, and a full changeover was recognized at each of 48 times of day. A peak boiler with 20% of the load was recognized at 2 of them, and a ramp of 4 hours at none.

Two variants were rejected on the way. Exempting a meter whenever another one increases would hide a stuck fuel meter beside a pump meter. Using the successor's updates also where the log
shows the rests let a harmful policy lose 7.9% instead of 1.5%.

A tester of the attempt found these cases:

| Case | With the rule | Before it | Cause |
|---|---|---|---|
| `pump-load-prolongs-standby`: a meter sticks on standby, and its boiler resumes | 4,032 of 4,032 harmful steps advised, and imported with 4% of their cost | All declined and dropped | The pumps on the successor's meter kept it from being idle |
| `cheap-successor-hides-loss`: the successor has 70% of the cost, and advice adds 30% | 4,032 of 4,032 steps advised | 3 | The supervisor did not measure its bias again after a takeover |
| `costly-backup-spends-loss-budget`: one day on a boiler at 2.5 times the cost | 1,062 steps declined in the next ten days, and a mean offset of 1.0 K | Advice resumed at once, with 6.5 K | The other boiler's price was charged as the policy's loss |
| `stale-standby-after-task-change`: the reward loses its second meter during a standby | 1,152 of 1,152 steps advised on a meter that stuck ten days later | 3 to 5 | The stored standby state was read but no longer updated |
| [`standby-extends-frozen-timeout`](bug-standby-extends-frozen-timeout.md) | 864 of 864 steps advised on a stuck meter | The same | Periods on standby count as update intervals |

The tester also noted that 9b17c01 had changed the attempt's own trial test from a successor at 95% of the cost to 100%. The removed case lost 5.0%, against the test's limit of 3%.
The same tester's other two cases concern other rules: [`repeated-zero-failure-accepted`](bug-resting-constraint-declined.md) and
[`complete-monthly-export-loses-rows`](bug-complete-monthly-export-loses-rows.md).

**Why it was undone.** The rule hid stuck meters and large losses, and put wrong rewards into training. This bug only withholds advice, so it is the lesser one. Another attempt must check the
summed cost throughout a standby, not only at its start, and make the supervisor measure its bias again at each changeover.

**Test.** The expected failure was `a_meter_is_not_frozen_while_a_second_meter_records_its_consumption` in `crates/import/tests/import/frozen.rs`.
`crates/import/tests/import/several_meters.rs` checks that a stuck meter is found beside working ones, also if it sticks on standby.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). The log proposes `rests_when`: that the other counter consumes instead. It is evaluated in every step of a standby. `a_meter_is_not_frozen_while_a_second_meter_records_its_consumption` and `boilers_that_alternate_lose_no_step_at_any_update_interval` pass.
