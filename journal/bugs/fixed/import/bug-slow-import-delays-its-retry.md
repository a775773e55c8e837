# One slow import delayed the next beyond a test's timeout

**Found by** a developer who looked for intermittent tests, by delaying the agent's `fsync` calls through `LD_PRELOAD`.

**Symptom.** With random delays of up to 0.3 s, `test_status_names_a_plant_and_its_frozen_sensor_without_the_value` timed out once. With delays of 1 s,
both cases of `test_site_with_an_unreadable_state_trains_and_reports_that_it_derives_no_policy` waited for over two minutes. Neither failed without the delays.

**Cause.** `compute_next_import_time` waited 100 times the wall time of the last import or failed derivation, writes included. A stall of 2.4 s in one of them
exceeded the tests' timeout of 240 s. At a plant, the stall delayed the report of a corrected log in the same way.

**Fix.** The delay is 100 times the CPU time of the job's thread. That applies to the log's check, a failed derivation and the preparation of a run.

**Test.** `only_the_cpu_time_of_an_import_delays_the_next`.

**Cost.** A growing log on a slow share is read more often, since waiting for it no longer counts.
