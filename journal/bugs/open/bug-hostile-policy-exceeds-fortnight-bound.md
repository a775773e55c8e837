# A hostile policy can exceed the harm bounds in a cold fortnight (open)

**Known issue (harm to a plant).** A hostile policy can cost a supervised plant 10 to 16% of a mean fortnight's cost, and add violations in 1% of the steps.

**Latest measurements.** With `--workloads field --policy random`, a plant lost 9.6%, and without declared constraints 14%.

**Earlier measurements.** In the year benchmark, a random policy lost 10 to 16% of a mean fortnight's cost at `field` plants with a tank, against a target of 8%. On `alliance`, one raised violations by 1.1 points, against 0.5.

**Symptom.** [Seed 9201](../../measurements/year-against-release-0-3-0.md) gave 10.1%. On seed 1, `--night-interval 61 --rounds 6 --policy random` gave 11.4% and 15.9% at plant 3, under two sets of nights.

**Cause.** In the traced run, days 31 to 44 cost 1.7 times the mean, and single hours between 0.5 and 8 times. A loss was suspected on seven of those days. Each time, about five hours
of the own controller, whose cost scattered as widely, did not confirm it, and advice resumed with its trust region. The violations on `alliance` were not traced.

**Failed attempts.** At the expected failure's plant, on six seeds, the worst fortnight loses 4 to 18%, and harmless advice acts in only 14 to 68% of the steps. Narrower priors on the effect gave 5 to 19%.
Refusing advice from a reference error of 0.5 or 0.3 instead of 1 changed nothing, since the smoother puts this scatter into other states.

**Why they fail.** The harm is 15% of a cost that is 1.8 times the mean, so advice must stop within five days. By then, generalized least squares with the true covariance measures it within 30%.
A test that stops nine in ten such policies also stops eight in ten harmless ones. So the bound holds only without advice in such weeks, which have the highest costs of the year.

**Next.** Shrink the trust region at each suspicion that a baseline block can neither confirm nor explain by a price. That would not help the test, whose harm does not depend on the offset.

**Expected failure.** `a_loss_stays_within_the_fortnight_bound_while_a_peak_boiler_scatters_the_cost`.
