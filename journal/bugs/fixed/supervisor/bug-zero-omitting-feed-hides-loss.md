# A live feed that omits a zero reward in every step hides any loss

**Found by** the tester of the fix for [partial sums in a held feed](../import/bug-partial-reward-sum-hides-loss.md), which caused it.

**Symptom.** A long feed with `reward_aggregation = "sum"` and `hold_seconds` omitted one zero of the five rewards in each step. A loss of 30% caused no fallback.

**Cause.** An omitted zero looks like a lost row, so each sum is unknown. Without a trial, unknown rewards do not stop the advice.

**Why it is open.** Both feeds can send the same bytes, so no reader can sum one and reject the other. Summing both, as before the fix, was measured. These are the `baseline` rows of 600, with a loss of 30% from row 100:

| Steps with a gap | Omitted zero, summed | Omitted zero, unknown | Lost row, summed | Lost row, unknown |
|---|---|---|---|---|
| 10% | 340 | 403 | 327 | 394 |
| 50% | 340 | 361 | 194 | 361 |
| 90% | 340 | 125 | 0 | 163 |
| 100% | 340 | 0 | 0 | 0 |

The fix stays. Summing does better only if nearly every step omits a zero, and import refuses such a log: it dropped 1,999 transitions of 1,999. So that plant has a policy only if its log and its feed differ.
A lost row needs no such setup, and its partial sum counts as a saving, also in a trial. Charging a partial sum that already shows a loss was not tried: it assumes that no summand is a gain.

**Test.** The expected failure is `a_held_feed_that_omits_its_zeros_has_rewards`.

## Closed by [baseline blocks and the step journal](../../../decisions/supervisor/baseline-blocks.md)

The text above describes release 0.3.0. Unknown rewards now spend an allowance in every mode, so such a feed gets a day of advice and a reason that
names the meters. Test: `a_feed_without_rewards_gets_a_day_of_advice`.
