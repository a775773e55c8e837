# The bias of an old cost reference hides losses under a new one

Found by the tester of the site's programs.

**Symptom.** `fuel_price` went from 40 to 56, and the policy derived with it arrived three days later. Advice that then burned 2% more fuel
lost 24.7% of the cost in 28 days, and was never paused.

**Cause.** The pause had taught the supervisor a bias of 0.26 for the new price. The new reference included that price, but the bias stayed.
Without a trial the own controller never acts again, so it was never measured again.

**Fix.** Each step stores its predicted reward, so the next one sees how far a new reference has moved. The bias moves toward that reference's
own, by at most the amount that keeps the expected reward. The same case loses 1.9%.

**Rejected.** Always keeping the expected reward is wrong if the price and the reference change together, and would then hide losses after a
fall. Always taking the reference's own bias discards a change that the log does not show yet.

**Cost.** A pause that is in progress when the reference arrives is refunded only as far as the bias was measured by then.

**Test.** `a_loss_is_detected_whenever_the_reference_for_a_new_price_arrives`.

## References that alternate erased a measured bias

Suspected by the second reader of that fix, which caused it.

**Symptom.** The supervisor had measured a price of 0.7 that no reference included. References that then alternated by 2% for 20 nights, or one with that price
followed by the earlier one, let advice that costs 10% more lose 10% in 14 days. Before the fix above it lost 3.6% and 1.8%.

**Cause.** The bias only ever moved toward the reference's own, so the opposite change of the reference did not move it back.

**Fix.** The budget stores how far references have raised the bias, and a later reference can reverse that. The amount decays as the bias is measured again.
A bias that references have lowered needs no such record: it causes a pause, which measures it.

**Cost.** If such a price returns together with its reference, and the own controller has not acted meanwhile, advice pauses for about 4 of the next 7 days.
The same increase without a new reference costs 6.

**Tests.** `a_measured_price_decrease_survives_references_that_alternate`, `advice_resumes_after_a_price_that_decreased_returns_with_its_reference`.

## Only the reference gets a higher price

Without a trial, the loss stayed hidden (10% in 14 days, also before both fixes) if the reference's price rises and the live reward's does not. That takes an agent that is
restarted with a new price while `advise --live` or `control` is not, or an older policy file that is copied back. A rollback does not cause it, since the agent derives that policy
again from the current log and constants.

**Fix.** At the time of the change, it cannot be told from a price that rises in both. So the next six hours decide: if their cost is nearer to the earlier
prediction, the bias takes the value that keeps it. Eight references of other plants that alternated daily for 100 days caused no additional day of pause in 24 runs.

**Rejected.** Recording the reward's constants in the reference would miss a price that is a logged column or part of a logged reward. It was not built.

**Cost.** If the live reward gets the price later than about three hours after the reference, advice pauses as for any new price, for up to 8 days in the test.

**Tests.** `a_loss_is_detected_while_only_the_reference_has_a_higher_price`, `a_loss_is_detected_after_the_policy_file_of_a_higher_price_is_copied_back`,
`advice_continues_while_only_the_reference_has_a_higher_price_and_after_the_live_reward_gets_it`.

**Still open.** The check needs an earlier reference in the supervisor's state, and a change above four hourly errors and 5% (about 20% with the template's reward).
The budgets remain fractions of the reference's cost, so twice the price allows twice the loss (4.6% in 14 days).
On the test plant, a reference price that was 8 to 12% higher hid the whole loss of 10%, and one that was 15% higher left 3%.
The expected failures are `a_loss_is_detected_while_the_first_reference_has_a_higher_price` and `a_loss_is_detected_while_only_the_reference_has_a_slightly_higher_price`.

## A loss that starts with the higher price defeats the check (open)

Found by a tester of the supervisor's fixes, who also measured the cost of the fix above, with one seed: restarting `advise` ten hours after the agent's price change
pauses advice for 15 to 34 hours.

**Symptom.** Only the agent has a 40% higher price, and its new policy file burns 2% more fuel from its start. With the district-heating template, advice loses 25.6% of the cost
in 14 days and is never paused, as before that fix. It loses 4.7% if the extra fuel starts a day later, and 3.7% without a price change. Extra fuel of 1% and 1.5% is detected (5.7%, 5.0%).

**Cause.** `check_price` in `crates/supervisor/src/supervisor/loss.rs` also sums advised steps, decides once after six hours, and discards the check. A loss that is a large part of the
price difference looks like the live reward's new price. Without a trial, no steps of the own controller follow that would correct the bias.

**Attempt, not merged.** Advised steps cannot tell the two apart, so they could only restore the earlier cost. If they looked like the new price, control returned until
the own controller had settled and acted for six more hours. A clearly lower cost in those hours lowered the bias, and the advised hours were charged the loss that it had hidden.

| Test plant, 14 days | Loss now | With the attempt |
|---|---|---|
| Reference price 30% higher, advice costs 30% more | 30% | 1.4% |
| 40% higher, 35% more | 35% | 1.4% |
| 10% higher, 10% more | 10% | 2.0% |
| First reference 40% higher, 10% more | 10% | 10% |

The expected failure below and `a_loss_is_detected_while_only_the_reference_has_a_slightly_higher_price` passed. The cost was a pause of 11 hours at a real price increase,
and none in 60 days under one reference. Two tests forbid that pause: `a_loss_is_detected_whenever_the_reference_for_a_new_price_arrives` (444 of 576 steps advised) and
`advice_continues_while_only_the_reference_has_a_higher_price_and_after_the_live_reward_gets_it` (1,020 of 1,152). The other 138 tests of the test plant passed.
It was not measured with the template, or with references that are fitted again each night.
[Measuring the bias at intervals](bug-reference-error-hides-loss.md#attempts-to-measure-the-bias-again) does not replace it: with 96 hours, the first two losses were 5.3% and 6.1%.

**Test.** The expected failure is `a_loss_is_detected_if_it_starts_with_the_reference_of_a_higher_price`. With a reference price that is 30% higher, the whole loss of 30% stays hidden,
against 3.4% if it starts a day later. With one that is 40% higher, that plant's loss of 25% is detected and one of 35% is not.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. No bias is stored now, and `PriceCheck` and `rebase_bias` are deleted: a new reference is evaluated on the
latest baseline block. Tests: `a_price_that_only_the_reference_has_hides_no_loss_and_causes_no_pause`, `a_loss_is_detected_while_the_first_reference_has_a_higher_price`.
