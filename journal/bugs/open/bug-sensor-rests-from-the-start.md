# A constraint's sensor that fails to a rest value before any advice hides violations (open)

**Known issue (harm to a plant).** A constraint's sensor that fails to a value in `rests_at` before it has responded to advice counts as healthy, and hides violations that the reward does not show.

**Found by** a [second reader](../../measurements/second-reading-of-import-gate-and-smoother.md).

**Symptom.** A trial at the test plant violates its constraint in 676 of 6,048 steps. If the sensor fails after 25 days, [its earlier response](../fixed/supervisor/bug-sensor-fault-hides-violations.md) keeps that under 288.

**Two histories.** One plant has a margin of 12 K and a sensor that has failed to 12. Another has a margin of 100 K and a sensor that saturates at 12, as its contract says. The test sends the second one's rows,
and counts the first one's violations. Keeping the offsets within the logged ones while a sensor rests would also hold back every plant whose constraint rests for a season, such as a peak boiler's power.

**Failed attempt.** The trust region did not grow while the distance from the bound had been constant for 12 steps. The test then passed, but the healthy plant with the same rows
got a mean offset of 0.9 K in its third week, instead of 8.1 K. A sensor that failed later behaved as before. Each plant with a resting constraint would lose most of its saving, so this was removed.

**Expected failure.** `a_sensor_that_fails_to_its_rest_value_before_any_advice_hides_few_violations`.
