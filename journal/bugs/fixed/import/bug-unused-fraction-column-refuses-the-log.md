# An actuator's measurement with two values was taken for the names of two meters

Case: `unused-fraction-column-refuses-the-log`. **Found by** a tester of the fixes. [Fractions as names](bug-remaining-units-and-meters.md) caused it.

**Symptom.** A pump switched between two speeds at every step, and the unused column `pump_hertz` with 37.5 and 47.5 refused the log.

**Cause.** Any column with up to 8 fractions could name the sources of any signal.

**Fix.** Such a column names no sources of an action. Without any fractions as names, the meters `1.1` and `1.2` would be merged silently again.

**Test.** `test_unused_measurement_with_two_values_names_no_series`.

**Cost.** If an observation or the reward alternates too, the log is refused until `duplicates` is set, since [two meters give those rows](../../../decisions/import/sources-and-units.md#sources).
