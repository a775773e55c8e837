# Real advice forgot a sensor that shadow mode had found frozen

Case: `leaving-shadow-forgets-frozen-sensor`. **Found by** a tester of the fixes to the accounts and savings. Seven rows got setpoints while the only constraint's sensor was frozen. Release 0.4.0 did not have this fault.

**Cause.** Each mode read the sensors' states only from its own files.

**Fix.** Real advice starts from shadow mode's states if that has recorded the later step. See [the decision](../../../decisions/supervisor/account-inputs.md).

**Test.** `a_sensor_that_froze_in_shadow_mode_stays_frozen_in_real_advice`.
