# A run's policy still declines after its peak on some tasks (open)

**Known issue (a worse policy).** Without a reference check that sees it, a run can end below its best round: by 15 points of 100 on `reactor`, and by 5 to 7 on `hard`, `building` and `mill`.

**Symptom.** [The runaway and the oscillation](../fixed/learner/bug-decline-after-peak.md) are fixed. In [the measurement of the last change](../../decisions/learner/nearest-sites-and-sensor-noise.md#slow-hidden-state),
`reactor` seed 0 peaks at 19 and ends at 4. Before that change it ended at 21.

**Cause.** Not traced.

**Tests.** There is no expected failure. `policy_keeps_its_peak_score_without_a_check` covers two tuning seeds of `hard`.
