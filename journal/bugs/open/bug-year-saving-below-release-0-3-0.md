# Plants may save less over a year than with release 0.3.0 (open)

**Known issue (a worse policy).** In the last comparison, plants saved 4.72% over a year instead of 0.3.0's 5.00%. Today they realize 31 to 52% of the possible saving, and two of 48 lost
over 5% in one fortnight, at worst 8%.

**Symptom.** [The comparison](../../measurements/year-against-release-0-3-0.md) predates several changes, and was not repeated. On `independent`, the loss budget is still spent in 17% of the steps.

**Cause.** [The ablations](../../measurements/where-the-years-saving-is-lost.md) refute the earlier one, the charge for an expected loss: the paused plants truly lose. Their limits probably lie
beyond the own controller's setpoints. A false pause of that kind existed too, and `an_expected_loss_pauses_no_plant_whose_measured_effect_is_zero` now passes.

**Next.** Run both releases on a new seed. Where a limit lies beyond the own controller's setpoint, withdraw the other offsets instead of paying for it.

**Tests.** There is no expected failure. The comparison needs the old binary and about eleven minutes on 32 cores for each seed.
