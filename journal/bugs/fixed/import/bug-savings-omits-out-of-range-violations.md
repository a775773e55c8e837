# Reports omitted violations beyond a sensor's range

Cases: `savings-omits-out-of-range-violations`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** `savings` reported 0% after 455 violations, and no missing days.

**Cause.** Import drops those transitions, and the rates counted only kept rows.

**Fix.** The log lists the steps that an out-of-range reading removed. The violation rates and `missing_days` include them. A
reading that stays out of range for over a day is a sensor fault.

**Test.** `a_violation_beyond_the_sensors_range_is_reported`, `a_sensor_that_stays_beyond_its_range_is_no_violation`.

**Cost.** One more pass at import. A sensor's spike counts as a violation, on a bounded side, under either controller. A reading
marked as bad still counts as unknown.
