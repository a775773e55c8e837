# Points that differ after a unit were merged

Case: `legend-unit-hides-point-name`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `Load (kW), boiler 1` and `Load (kW), boiler 2` were both read as `load`, as were `Load (1.1.11)` and `Load (1.1.12)`.

**Cause.** Everything after the first detail was dropped, and a bus address or `AI-1 Present Value` counted as a detail.

**Fix.** Only the detail itself is removed. A count must start its phrase, and a date with points needs two digits in each part or a whole year. See also [the matching of tags](bug-legend-details-refuse-log.md).

**Test.** `points_that_differ_after_a_parenthesis_or_a_comma_are_never_merged`.
