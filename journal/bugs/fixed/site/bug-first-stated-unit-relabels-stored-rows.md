# A source's first unit silently replaced the declared one

Case: `first-stated-unit-relabels-stored-rows`. **Found by** a tester of the site's programs.

**Symptom.** Readings were stored without a unit, in the `l/s` of site.toml. The source then stated a new meter's `m3/h` for all of them, which made them 3.6 times too small.

**Cause.** The merge took a stored reading without a unit to have none.

**Fix.** It has the declared one, so `source.corrects_units` decides.

**Test.** `test_first_stated_unit_must_be_the_declared_one`.
