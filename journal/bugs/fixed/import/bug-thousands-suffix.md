# `1.167 K` was read as 1.167

Case: `thousands-suffix`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** A dashboard wrote thousands as `K`, and the mean was halved.

**Cause.** The suffix counted as kelvin, and nothing converts a column without a unit or with a `scale`.

**Fix.** Such a column is refused if only some of its cells have the suffix.

**Test.** `suffix_for_thousands_is_refused`.
