# One slow import delays the next beyond a test's timeout (open)

**Found by** a developer who looked for intermittent tests, by delaying the agent's `fsync` calls through `LD_PRELOAD`.

**Symptom.** With random delays of up to 0.3 s, `test_status_names_a_plant_and_its_frozen_sensor_without_the_value` timed out once. With delays of 1 s,
both cases of `test_site_with_an_unreadable_state_trains_and_reports_that_it_derives_no_policy` waited for over two minutes. Neither failed without the delays.

**Cause,** by the code. `compute_next_import_time` waits 100 times the wall time of the last import or failed derivation, writes included. A stall of 2.4 s in one of them
exceeds the tests' timeout of 240 s. At a plant, the stall delays the report of a corrected log in the same way.

**Untried.** Use the CPU time of the import. There is no expected failure, since only an injected delay shows the bug.
