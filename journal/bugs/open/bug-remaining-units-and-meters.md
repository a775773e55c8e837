# Some stated units are ignored, and some meters are merged

**Known issue (wrong rows or no advice).** Import ignores a unit in a remark or a distant column, after a factor such as `1000 kW`, or below an unknown label, and can merge two
meters that are named like `1.1` and `1.2`. Compare the ranges that `check-log` prints with the plant's.

**Found by** a [second reader](../../measurements/second-reading-of-import-gate-and-smoother.md). Release 0.3.0 reads these files in the same way.

**Causes.** Only columns beside a value, or with a unit's name, are searched for units. A unit after a number counts as that number's. A column of fractions counts as a measurement, so
that ordinary logs need no labels for it.

**Expected failures.** `a_unit_in_a_remark_or_after_a_factor_is_applied_or_questioned` and `two_meters_whose_names_are_fractions_are_refused`.
