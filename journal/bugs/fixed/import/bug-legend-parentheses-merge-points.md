# Points that differ only in parentheses were merged

Case: `legend-parentheses-merge-points`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `Load (boiler 1)` and `Load (boiler 2)` were both read as `load`.

**Cause.** A legend's tag ended at its first parenthesis, comma or semicolon.

**Fix.** Only a time, a number of samples or a unit is [no part of it](bug-legend-details-refuse-log.md).

**Test.** `points_that_differ_after_a_parenthesis_or_a_comma_are_never_merged`.
