# A step's reward covered only a part of the step

**Found by** a tester of release 0.2.0. The tests are in `crates/import/tests/import/misreadings.rs`, unless another file is named.

| Case | How it showed | Fix | Test |
|---|---|---|---|
| `summed-reward-incomplete-step` | An outage of 4 minutes looked like an 80% saving | A gap among regular rewards invalidates the sums that it touches | `sum_of_a_step_is_complete_or_dropped_at_any_outage` |
| The same | Overlapping exports with and without milliseconds counted twice | Equal rows of two files within a second are one | `overlapping_exports_...` |
| The same | `"sum"` had no effect on a reward expression | Refused, unless the task uses a meter's differences | `finer_rewards_...` |
| `reward-interval-change-not-refused` | After a switch to 1-minute rows, each step kept its first minute's cost | Twelve equal short intervals in one file require `reward_aggregation` | The same |

**Cause.** Import summed whatever rows a step had, and judged the row rate by its median over the log.

**Wrong guess.** Invalidating only the row before a gap was enough without holding. With it, a step can start inside the gap; the test's sweep over the outage's position found two such cases.

**Cost.** With held values, an outage can drop one more step on each side. Irregular rewards are still summed as they are.
