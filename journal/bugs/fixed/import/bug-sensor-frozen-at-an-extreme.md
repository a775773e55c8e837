# A sensor that froze at 0 or at an extreme was accepted

Cases: J3. **Found by** a reader of the journal.

**How it showed.** An outdoor temperature that stayed at 0, at its lowest value or at the task's bound was used by import and
advice.

**Cause.** Those values were exempt as switched-off or saturated equipment.

**Fix.** A signed sensor at 0 was already detected. The weather is now never taken for saturated. Equipment keeps the exemption,
since its limit looks the same; live, the supervisor still checks each constraint's sensor.

**Test.** `a_signed_sensor_is_frozen_at_zero`, `the_weather_is_frozen_also_at_an_extreme`.

**Cost.** Rows are dropped where a thermometer rests at the end of its scale for six hours.

**What remained.** A flow that jumps to the task's maximum and stays there is used by import and advice. The expected failure was
`an_equipment_sensor_is_frozen_also_at_an_extreme`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). An extreme is exempt only if the contract has it in `rests_at`, which `control` needs confirmed. `an_equipment_sensor_is_frozen_also_at_an_extreme` passes.
