# An error of the cost reference hides a loss

Found by the developer of [the supervisor](../../../decisions/supervisor/supervisor.md), in the year benchmark.

**Symptom.** A plant's worst 14 days cost 11% more under the learned policy, and 16.5% under a hostile one. The target is 3%. Hostile policies also
added up to 4.7 points of violations. On the test plant, advice that costs 10% more loses 2.5% in 14 days, and 3.7% if an unlogged price falls by 2% a
day.

**Cause.** The budgets bound the measured loss. The reference's bias is measured only in the own controller's blocks, so its change hides a loss for
days. The violations were not traced again.

**State.** With a trial, no fix has been attempted since those in that journal. The attempts without one are below.

**Expected failure.** `a_loss_stays_within_the_budget_while_an_unlogged_price_falls`.

**A traced case.** With a meter of 4 MWh resolution, a pause fell into mild weather in which the reference erred by 20%. The bias learned that error. Without a trial
the own controller never acted again, so a harmful policy lost 16% in 28 days under one reference.

**A plant that has become cheaper than its log** has the same cause: without a trial, its lower cost counts as the policy's gain. With the template, 5% less fuel hid a loss of 26% of the
avoidable cost. The expected failure is `a_loss_is_detected_after_the_plant_has_become_cheaper_than_its_log`.

## Attempts to measure the bias again

Neither is merged. Without a trial, control returned until the own controller had settled and acted for six more hours, or up to 24 at a low load. If its cost was clearly
below the expected one, the bias fell to it. One attempt did so after every 96 hours of advice. The other did so once the apparent gain exceeded the expected one, the reference's
daily error and 1%, by one hour's cost in all.

| | Now | Every 96 hours | On an unexplained gain |
|---|---|---|---|
| Test plant, loss in 14 days of advice that costs 10% more: plant 15% cheaper | 10% | 1.9% | 2.4% |
| Plant 9% cheaper | 10% | 2.2% | 10% |
| Plant 5% cheaper | 4.8% | 2.6% | 4.8% |
| First reference 40% higher | 10% | 3.0% | 3.1% |
| Later reference 10% higher | 10% | 2.4% | 10% |
| Reference 30% higher, and advice costs 30% more | 30% | 5.3% | 1.7% |
| Test plant, pause in 60 days of harmless advice | 0 h | 153 h | 0 h |
| Template, meter of 4 MWh, 2% more fuel: worst loss of six seeds in 28 days | 26.3% | 23.4% | 24.7% |
| Template, four meters and six seeds: advised steps of a policy that saves | 96 to 100% | 60 to 90% | 86 to 100% |
| 11 field plants, 60 days: advised hours in all | 14,193 | 12,903 | 13,023 |
| Their mean change of cost | -0.31% | -0.26% | -0.24% |

The template ran with seeds 301 to 306. The field fleet had seed 71, one reference per plant, and an adopted policy that asks for the lowest setpoints; its twelfth plant got no advice.

**At intervals.** Together with [the check of a higher price](bug-stale-bias-hides-loss.md#a-loss-that-starts-with-the-higher-price-defeats-the-check-open), all four expected failures of a stale bias
without a trial passed. It costs every plant about a tenth of its advice, and eight tests then fail: four in `meters.rs` that require over 90%, and four in `supervisor.rs` that require
whole days. With 48 hours, the pauses took 20% of the time, and harmless advice at a plant that had become cheaper spent the loss budget for 128 hours.

**On an unexplained gain.** Three expected failures passed, and so did the other 139 tests of the test plant. But it cannot see a loss that cancels the apparent gain, and it raises false alarms:
all 11 field plants were paused for a measurement, three of them for 22 to 25% of the time. A minimum interval between measurements would bound that, and was not measured.

**Also rejected.** Charging the advised hours for the whole change of the bias spent the budget after a harmless fall of the price, so both attempts charged only the loss that the last advised hour showed at the new bias.
Six hours at a low load underestimated the change and left a loss of 9.7%, hence the longer measurement there.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. The level is now measured in every baseline block, in every mode. Tests:
`a_loss_stays_within_the_budget_while_an_unlogged_price_falls`, `a_loss_is_detected_after_the_plant_has_become_cheaper_than_its_log`. The noise of a fortnight remains a limit.
