# Blank readings spent the violation budget

Cases: `missing-reading-spends-violation-budget`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** A sensor that was blank for 30 minutes a day paused the policy from day 15.

**Cause.** The fix of `out-of-range-violation-not-charged` took any recurring NaN for a violation.

**Fix.** A row says whether a constraint's reading is missing. Such a reading is charged only after a violation.

**Test.** `recurring_faults_of_a_constraints_sensor_are_no_violations`.

**Cost.** A sensor that jumps from a safe value to `Bad` on overrange [needs its own test](bug-bad-quality-on-overrange.md).
