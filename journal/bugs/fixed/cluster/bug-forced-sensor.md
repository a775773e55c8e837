# A forced OPC UA value counted as a reading

Cases: J23. **Found by** a reader of the journal.

**How it showed.** A sensor with `GoodLocalOverride` kept `active` at 1.

**Cause.** `is_good` includes that status.

**Fix.** It is a bad reading for a sensor, unless the tag's own `max_age_seconds` is `inf`, as for a price.

**Test.** `test_a_sensor_with_a_forced_value_returns_control`.

**Cost.** Control returns while a sensor is forced.
