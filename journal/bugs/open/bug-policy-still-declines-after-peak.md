# A run's policy still declines after its peak on some tasks (open)

**Known issue (a worse policy).** Without a reference check that sees it, a run can end below its best round: by 12 points of 100 in the test's `hard` fleet, and also on `reactor`, `building` and `mill`.

**Earlier measurements.** Without a reference check that sees it, a run can end below its best round: by 15 points of 100 on `reactor`, by up to 12 on `hard`, and by 5 to 7 on `building` and `mill`.

**Symptom.** [The runaway and the oscillation](../fixed/learner/bug-decline-after-peak.md) are fixed. In [the measurement of the last change](../../decisions/learner/nearest-sites-and-sensor-noise.md#slow-hidden-state),
`reactor` seed 0 peaks at 19 and ends at 4. Before that change it ended at 21.

**Cause.** Not traced.

**Tests.** `policy_keeps_its_peak_score_without_a_check` covers two tuning seeds of `hard`.

**Expected failure.** `test_policy_of_a_small_hard_fleet_keeps_its_peak_score_without_a_check`. Six plants of seed 401 peak at 27 points in round 6, and end at 15 in round 14, with the fleet check too.
It allows 5. The test selects the AVX2 kernels, since rounding redraws the curves of `hard`.
