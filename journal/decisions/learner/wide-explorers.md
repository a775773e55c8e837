# The weight of a quarter that explores widely

**Problem.** On `hard`, a quarter with skilled operators, wide exploration and rewards that omit unmet demand led the release below the best operator in ten of ten fleets, to scores of -37 to -495.
No conflict arose, since the honest sites' models hardly saw the loss. The wide logs were near to every state, so they had over 80% of the weight even at the honest operators' own setpoints, and gave full support.
The policy ended half a deviation beyond the lowest operator in both the supply and the pressure.

Cells are single nights of 12 sites, from `benchmarks.faulty_quarters` and `benchmarks.learning`. 0 is the best operator. All of these seeds are tuning seeds.
*Weight* is a factor on a wide site's relevance and support. *Shift* moves the [shared range](../../bugs/open/bug-quarter-errs-near-the-policy.md)'s first test toward the operators, in deviations.

| Option | Blind `hard`: 9501, 9502, 9505 | With three absent: 9504 | Blind `standard` | `mild-meter` | `reactor`: 0, 1 |
|---|---|---|---|---|---|
| None | -213, -314, -495 | -268 | 54 | -26 | 5, 11 |
| Relevance 0.1, full support | -15, -161, -283 | | 57 | | |
| Weight 0.03 | 33, -30, -121 | | 57 | | |
| Weight 0.003 | 25, 11, -23 | 31 | 53 | -38 | 12, 15 |
| The range counts from the other sites, if within 3 deviations | -231, -126, -164 | -69 | 56 | | |
| Shift 1 | -23, -9, -59 | -69 | 49 | 35 | 2, 7 |
| Shift 1.5 | 25, 10, 11 | -66 | 30 | 24 | 0, 8 |
| Weight 0.03, shift 1 | 40, 3, -7 | -18 | 47 | 34 | 4, 11 |
| **Weight 0.01, shift 0.5** | 37, 12, 6 | 20 | 53 | 45 | 7, 11 |

`mill` and `crane` scored 55 and 73 under each of the options that ran on them. The guards against shifted setpoints added nothing to a weight of 0.03. The shift alone is the smallest change, but it costs honest explorers the most.

**On new seeds,** 9511 to 9513, the blind `hard` fleets score -20, 6 and 3, and one of 120 sites 32. With three of 12 absent, which leaves a third faulty, they score **-1919**, 10 and 12.
The first of those scored -191 before, so the worst case of such a fleet has become worse. In a night of six rounds it runs away under the earlier rules too, to -2822. The probable cause is that the shared range allows for only two faulty sites among nine. [The measurement](../../measurements/faulty-quarters.md) has the other fleets.

**Cost.** An honest quarter that explores widely counts for less where other sites have data. Three clean `hard` fleets went from 39, 2 and 36 to 35, 2 and 36. Policies with origins are unchanged.
