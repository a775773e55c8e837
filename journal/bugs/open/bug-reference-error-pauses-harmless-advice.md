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

**Next.** Measure more instead of tolerating more: after a doubtful alarm, alternate shorter blocks, since the load changes little across a switch.

**Expected failure.** `an_unlogged_load_pauses_little_harmless_advice`. `an_unlogged_load_hides_no_loss` guards the other side.
