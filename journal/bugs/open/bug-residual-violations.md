# Policies still add some violations (partly open)

**Known issue (harm to a plant).** Without the supervisor, a first-night file can add violations (0.8 points were measured) at a plant whose own operator already has some.

Cases: J18, J20. **Found by** a reader of the journal.

**How it showed.** In 0.2.0, trials raised violations by up to 1.68 points, and first-night files by up to 0.4. The target is 0.2.

**Cause.** A trust region grows faster than a very slow constraint responds (J18). A file's margins come from the log's
quantiles, and do not cover unlogged disturbances at a plant whose operator is already near the bound (J20).

**State.** [The supervisor](../../decisions/supervisor/supervisor.md) cut J18 to at most 0.55 points in the year benchmark. On a test plant with two lags of up to
12 hours there is no violation. With 24 hours there are 76 steps in 100 days, or 0.26 points. Slower growth was not tried again.

First nights of 12 field plants on seeds 311 to 313 add at most 0.33, 0.05 and 0 points. Without hidden disturbances, seed 311
adds 0.004; without the operators' reactions, 0.41.

| Attempt for J20 | Result on seed 311 |
|---|---|
| Measure a constraint's margin from the 99.9% quantile instead of 99% | 0.28 points, and less saving on all three seeds. Not kept |

**Partial fix.** Files now run at [limits](../../decisions/learner/constraint-critic.md) that are fitted to the logged demand, with its unlogged disturbances. On seed 311 the worst plant adds 0.05 points.
Which of [the changes to the limits and origins](../../decisions/learner/site-contexts.md#why-the-product-trailed-the-prototype) did that was not isolated.

**Tests.** `a_constraint_that_responds_within_days_is_never_violated` and `test_no_plant_has_more_violations_under_its_policy_file`.

**Open.** On the new seeds 8811 to 8813, the worst of 12 plants adds 0.09, 0.21 and 0.78 points. The last has a skilled operator with 0.49 of its own. It was not traced.
A guess is the flow's limit, which now accepts an overshoot. The expected failure is `test_a_plant_that_already_violates_has_no_more_violations_under_its_policy_file`.
