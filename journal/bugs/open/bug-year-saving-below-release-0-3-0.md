# Plants saved less over a year than with release 0.3.0 (open)

**Known issue (a worse policy).** On one simulated fleet per workload, plants saved 4.35% instead of 0.3.0's 4.61% on `field`, and 2.14% instead of 2.81% on
`alliance`. The loss budget paused advice over four times as long. One seed does not establish the difference in savings.

**Symptom.** [The measurement](../../measurements/year-against-release-0-3-0.md) has the command and all figures. 88b5b7d leads by 0.2 to 0.3 points in the first half
of the year, and trails by 1.0 on `field` and 1.9 on `alliance` in the second. The worst 14 days on `field` rose from +2.5 to +5.6.
The worst rise in violations on `alliance` fell from 0.41 to 0.05 points.

**Likely causes,** in order. None was isolated by an experiment.

1. The loss budget was spent in 10.3 and 11.7% of the steps, against 2.2 and 2.7%. [The new loss account](../../decisions/supervisor/baseline-blocks.md) had already
   cost 0.3 to 0.5 points on 0.3.0's policies. The pauses could also be correct responses to worse policies.
2. Three of the six `field` plants that lack a sensor saved at most 0.3% in the second half, against 1.0 to 4.8%, although advice acted in 57 to 76% of their year.
   The envelope fix aa630c7 is included, so it did not end that symptom. [The other suspect](../../decisions/learner/constraint-critic.md) is that an operator's
   intervention permanently disables a soft sensor.
3. Three stale plants lost the most: `field` 10 (3.8 points), and `alliance` 3 and 7 (4.6 and 3.0). At the first, advice acted in 86% of the steps, which suggests a
   conservative limit. At the other two it acted in 41 and 37%, against 68 and 60%.
4. On `alliance`, operators' changes paused advice in 8.6% of the steps, against 5.5%. A frozen `cost_meter` declined 4.6%, against at most 2.5%.
   d0c01ff and 11f4be5 changed the meter checks after this run.

**Next.** Run seeds 7102 and 7103 with both binaries. Then replay 0.3.0's nights under the new binary with `--reuse-nights`, which separates the supervisor from the learner.

**Tests.** There is no expected failure yet. The comparison needs the old binary and about seven minutes on 32 cores for each seed.
