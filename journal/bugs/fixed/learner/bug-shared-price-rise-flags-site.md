# A price rise at every plant flagged the plant with the largest log

Case: `shared-price-rise-flags-site`. **Found by** a tester of the learner.

**Symptom.** All costs rose by 40% six weeks before the logs ended. The largest log was flagged as `step_change` in 4 of 4 fleets.

**Cause.** A site sought a step among 16 periods of its sample, and ignored one in the last period. A large log's sample favors new rows, so only there did the rise fill several periods.

**Fix.** The periods divide the whole log. A step in a single period at either end counts as half a step, so the reported size grows gradually with the rise's age.
Equal periods alone would not do: as a rise aged, there would be a night on which some sites report all of it and most report none.

**Cost.** A large log shows a new meter fault as late as a small one does. Logs of different dates have [their own fix](bug-price-change-before-most-logs.md).

**Test.** `a_price_rise_on_any_date_has_a_similar_size_in_a_large_and_a_small_log`.
