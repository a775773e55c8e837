# A short log's estimated gain can be too high (K25)

Found by a tester of release 0.2.0, where estimates were two to three times the truth. [The estimator](../../../decisions/learner/own-log-policies.md) has changed since.

**Symptom.** These are the adopting plants of `compare --form field --sites 12 --rounds 8`. The tester's pandapipes workload was not rerun.

| Logs | Seeds | A fleet's estimated over its true gain | True gain below the 90% interval | True losses |
|---|---|---|---|---|
| One to two years | 7400 to 7402 | 1.13 to 1.35 | 0 of 12 | 0 |
| `--scale 0.25`: three to six months | 311, 7400 to 7407 | 0.54 to 4.6 | 10 of 34 | 2 |

**Cause.** Not established. The estimate covers only the log's seasons, and adoption selects the plants whose error is favorable. No fix has been
attempted.

**Tests.** `estimated_gain_does_not_overstate_the_true_gain` bounds the error on a plant without seasons.
`test_true_gains_reach_the_lower_bounds_that_short_logs_give` is the expected failure, on the worst of these seeds.

## Closed by [baseline blocks](../../../decisions/supervisor/baseline-blocks.md)

The estimator is unchanged, but it no longer claims a confidence level: the pages and `policy show` give the estimate alone, and say that it can be several
times the true saving. Every adopted policy is now measured. The expected failure is removed with the claim, and `tests/test_page_states.py` requires the bare estimate.
