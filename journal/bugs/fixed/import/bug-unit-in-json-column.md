# A unit in a JSON column was ignored

Case: `unit-in-json-column`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** °F was read as °C.

**Cause.** A cell had to hold only the unit.

**Fix.** A key such as `unit` or `unit_of_measurement` in a JSON object states the unit too.

**Test.** `unit_in_a_json_column_applies`.
