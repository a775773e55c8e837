# A short sensor fault drove the setpoint to its maximum

**Symptom.** After five days of advice, the surplus read -39 for six steps. After the fallback, advice reached the maximum of 120, and stayed over 3 K above the own controller for
116 steps. The log's maximum was 97.7, and 0.3.0 stayed at 94.6. One wrong reading of the setpoint, 119, gave 7.8 K more.

**Cause.** The filter's correction had no bound, and a limit overrides the trust region.

**Fix.** Whatever live readings add to a limit now ends at the own controller's action, as the allowance for drift already did. A wrong reading can withdraw advice, and no more.
The fitted limit may still ask for more than the own controller.

**Cost.** After a pump loss that the own controller's setpoint does not cover, advice no longer raises it further. The plant then violates as it would without advice, and its operator sees that.

**Tests.** `test_short_fault_of_a_constraints_sensor_keeps_advice_near_the_logged_range`. Both tests of pump losses in `crates/supervisor/tests/plant/barriers.rs` pass unchanged.
