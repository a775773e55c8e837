# The reference's error pauses harmless advice (open)

Case: `reference-error-pauses-harmless-advice`. **Found by** a tester of a year on an independent simulator.

**Known issue (wrong rows or no advice).** Where an unlogged load moves the cost by a sixth for hours at a time, the loss account pauses advice that loses nothing for about a quarter of the time.

**Cause.** The fortnight's capacity is 1.5% of the cost, far below what its five or six baseline blocks can resolve under such noise. The posterior mean is charged whatever its variance, and each alarm pauses for up to 15 days.

**Failed attempt.** The allowance for noise was the reference's daily error, up to 3%, also where no gain is expected. The case then paused 9% of the steps instead of 28%, and passed. But real losses grew. Over 100 days on 8 seeds:

| | Paused share of harmless advice | Worst fortnight of advice that costs 10% more |
|---|---|---|
| Today | 24% | 5.6% |
| With the allowance | 13% | 8.5% |

That exceeds the target of 8%, and `a_meter_with_long_or_irregular_intervals_hides_no_loss` failed too, so the change was not kept. Letting a loss first spend the year's credit had also traded pauses for losses.

**Second failed attempt.** A pause measures no effect, so the debt fell faster in a pause while the effect's posterior was within two standard deviations of 0. Narrower priors on the effect's changes were meant to let
evidence accumulate. On the same seeds:

| Extra refill in a doubtful pause | Priors of the effect's drift and error | Paused share of harmless advice | Worst fortnight of advice that costs 10% more |
|---|---|---|---|
| None | Today's | 24% | 5.6% |
| 10% of the cost | Today's | 10% | 8.4% |
| 10% | A quarter for the drift | 22% | 8.5% |
| None | A quarter for both | 27% | 3.3% |
| 30% | A quarter for both | 12% | 7.7% |

**Why both fail.** Under this load, generalized least squares with the true covariance measures an effect within 6.4% after eight days, if it omits the five hours after each switch. Advice that costs 10% more must
stop by then to lose under 5% of a fortnight. The two histories differ by 1.6 standard errors, so a test that stops nine in ten such policies also stops four in ten harmless ones.

**Next.** Only a plant that settles in minutes could do better, with a shorter `settling_hours`. The supervisor could learn that time from its switches.

**Expected failure.** `an_unlogged_load_pauses_little_harmless_advice`. `an_unlogged_load_hides_no_loss` guards the other side.
