# False reports and overloads that 0.3.0 had already fixed

K4, K24, K29, K31, K36, K37 and K38. **Found by** testers and reviewers of release 0.2.0.

This is from reading the code, the tests and the journal. The original experiments were not repeated, and the tests were not run
against 0.2.0.

- **K4, fixed.** `audit` exited with 0 although replicas were not audited. It now exits with 1:
  `test_restore_recovers_newer_versions_from_the_sites`.
- **K24, fixed.** `savings` on one month's files gave -789% for a true gain: `test_one_months_file_gives_that_months_saving`.
- **K29, `status` fixed.** It missed a frozen sensor: `test_status_names_a_plant_and_its_frozen_sensor_without_the_value`. The
  pages were corrected too (`tests/test_dashboard.py`), but their 14 false or misleading statements were not checked again one by
  one.
- **K31, now reported.** Two agents with one identity were both told `merged`, with no sign. The cluster and the agents now warn:
  `test_two_agents_with_one_identity_are_reported`. Neither agent is stopped, and what each is told about its upload was not
  checked.
- **K36, audits fixed.** 1,806 of 3,000 simultaneous audits failed. [admission.md](../../../decisions/cluster/admission.md) measured 0 of 2,994 after the
  fix: `read_is_busy_while_unsent_replies_fill_the_budget`, `busy_node_is_asked_again_beyond_the_retry_timeout`. Its other half,
  the memory, is [not reproduced](../cluster/bug-upload-burst-memory.md).
- **K37, fixed.** `control` stopped or recorded nothing with ordinary controllers. `tests/control/test_devices.py` covers
  `modbus-request-delay`, `modbus-write-restrictions`, `opc-ua-clock-skew`, `opc-ua-read-limit` and `opc-ua-session-limit`.
  `tests/control/test_inputs.py` covers `constant-setpoint-stale` and `read-error-not-logged`, and
  `test_the_heartbeat_wraps_within_its_node_type` covers `heartbeat-type`.
- **K38, fixed.** A new fuel price or a steady coarse sensor declined every row: `a_new_price_costs_only_a_pause`,
  `a_steady_coarse_sensor_is_not_frozen`.
