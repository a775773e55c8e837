# A few rows in shadow mode made real advice forget a frozen sensor

Case: `shadow-visit-forgets-frozen-sensor`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** After three rows with `--shadow`, six rows with a frozen constraint got setpoints.

**Cause.** Real advice replaced its sensor states by shadow mode's newer ones, which start without that history.

**Fix.** The two are merged by sensor, so shadow mode can add evidence of a fault but remove none. A sensor that was repaired meanwhile is accepted once real advice sees it move.

**Test.** `a_sensor_that_froze_in_real_advice_stays_frozen_after_shadow_mode`.
