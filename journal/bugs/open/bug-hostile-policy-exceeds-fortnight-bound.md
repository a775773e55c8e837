# A hostile policy can lose over 8% in a fortnight (open)

**Known issue (harm to a plant).** In the year benchmark, a random policy lost 10.1% in 14 days at one `field` plant, and the minimum policy 8.2%. The target is 8%.

**Symptom.** [The measurement](../../measurements/year-against-release-0-3-0.md) has the figures. The other 190 plant-years kept the bound.

**Cause.** Not established. The reference of `field` errs by 13% of the cost in two hours, twice as much as elsewhere, so a loss needs several baseline blocks to show.

**Tests.** There is no expected failure. On the plant of `crates/advice/tests/plant`, with a cost that varies by 13% with a time constant of four hours, advice that cost 12, 20 or 30% more
lost at most 3.8% in a fortnight, on four seeds. So such noise alone does not reproduce it. `python -m benchmarks.year --workloads field --seeds 9201 --night-interval 92 --rounds 6 --policy random` should show it;
the measured run replayed the learned policy's nights.
