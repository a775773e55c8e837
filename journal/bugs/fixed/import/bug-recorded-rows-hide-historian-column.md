# Recorded rows hid a historian's other columns

Case: `recorded-rows-hide-historian-column`. **Found by** a tester of the clients and connectors.

**Symptom.** A historian stamped its rows 2 s after the step, and had a sensor that `control` did not read. 575 of 863 transitions remained.

**Cause.** Rows were merged only at equal timestamps, and the recorded one started the step.

**Fix.** A sensor that the recorded row lacks comes from the nearest row of its cell. A setpoint or reward that it lacks is aggregated from the export.

**Test.** `an_export_completes_the_recorded_rows_at_any_phase`.
