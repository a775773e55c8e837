# Plants may save less over a year than with release 0.3.0 (open)

**Known issue (a worse policy).** In the year benchmark, plants realize only 36 to 51% of the possible saving, and on `field` hardly more than by always asking for the lowest setpoints.

**Earlier measurements.** In the last comparison, plants saved 4.72% over a year instead of 0.3.0's 5.00%. On seed 202 they realized 31 to 52% of the possible saving, and two of 48 lost over 5% in one fortnight, at worst 8%.

**Symptom.** [The comparison](../../measurements/year-against-release-0-3-0.md) predates several changes, and was not repeated. On `independent`, the loss budget is still spent in 17% of the steps.

**Cause.** [The ablations](../../measurements/where-the-years-saving-is-lost.md) refute the earlier one, the charge for an expected loss: the paused plants truly lose. Their limits probably lie
beyond the own controller's setpoints. A false pause of that kind existed too, and `an_expected_loss_pauses_no_plant_whose_measured_effect_is_zero` now passes.

**Next.** Run both releases on a new seed. Where a limit lies beyond the own controller's setpoint, withdraw the other offsets instead of paying for it.

**Expected failure.** `test_advice_realizes_most_of_the_possible_saving_at_an_independent_plant` requires the target, 70% of the possible saving. In days 29 to 56 after one night on its own log, plant 11
of `independent` seed 9201 saves 7.6% of 14.6%, or 52%. Three other plants of that seed reach 38 to 54%.

**The comparison itself has no test.** It needs the old binary and about eleven minutes on 32 cores for each seed, and runs that are short enough for CI do not show the loss. Each cell is one run:

| Cost, % | 0.3.0 | Today |
|---|---|---|
| `independent` 9201, plants 4, 6, 8, 9, 10 and 11, each alone for 42 days after one night | -4.4, -9.6, -8.4, -12.9, -6.6, -9.7 | -5.3, -10.9, -7.6, -17.9, -6.9, -8.7 |
| The final advice of `compare --form field --sites 3 --scale 0.3 --rounds 6 --trial-days 90 --trial-night-interval 45`, seeds 7101 and 7102 | -4.6, -2.9 | -7.3, -4.7 |
