# Plants save less over a year than with release 0.3.0 (open)

**Known issue (a worse policy).** On one simulated fleet per workload, plants saved 4.72% instead of 0.3.0's 5.00%: more on `field`, and less on the other three.
One plant of 48 ended 0.56% worse than its operator.

**Symptom.** [The measurement](../../measurements/year-against-release-0-3-0.md) has the command and all figures. The loss budget is spent in 24% of the steps on `independent` and 11% on
`pandapipes`, against 3 and 4%. Their four plants that lack a sensor save nothing, where 0.3.0 saved 0.1 to 2.2%.

**Cause.** On `alliance` it was mostly an overfitted cost reference, which [is fixed](../../decisions/supervisor/loss-smoother.md). On `independent`, seed 1, four plants were paused for
a third of the year or more. Their true effect was near 0, and so was the measured one. But the loss that the nights expected is charged too, and was 22 to 41 hours against a budget of 26.
A paused plant logs no dither, so the next night cannot correct that expectation. That this also stopped the plant that fell from -14.0 to +0.2 is a guess.

**Next.** Charge the expected loss only as far as the smoother's effect is uncertain. That needs new nights, since a replay learns nothing, and the hostile policies again.

**Tests.** `an_expected_loss_pauses_no_plant_whose_measured_effect_is_zero` is an expected failure for the pauses: 32% of a year, and under 2% if the expected loss is not charged.
The comparison needs the old binary and about eight minutes on 32 cores for each seed.
