# Some stated units were ignored, and some meters were merged

**Found by** a [second reader](../../../measurements/second-reading-of-import-gate-and-smoother.md).

**Symptom.** Import ignored a unit in a remark, after a factor such as `1000 kW`, or under the label `EU`, and merged two meters named `1.1` and `1.2`.

**Cause.** Only columns beside a value, or with a unit's name, were searched. A unit after a number counted as that number's. Any fraction made a column a measurement.

**Fix.** `TAG in UNIT`, with or without a power of ten, is questioned in a legend and in any column of labels. `EU` is a unit's label. A column with up to 8 distinct fractions can name sources.

**Test.** `a_unit_in_a_remark_or_after_a_factor_is_applied_or_questioned`, `a_remark_that_gives_no_other_unit_is_not_questioned`, `two_meters_whose_names_are_fractions_are_refused`.

**Cost.** A bare unit in a distant column with an unknown name is still ignored, since it may be another column's.
