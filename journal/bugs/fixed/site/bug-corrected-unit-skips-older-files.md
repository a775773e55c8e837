# A confirmed unit applied only to the newest periods

Case: `corrected-unit-skips-older-files`. **Found by** a tester of the site's programs.

**Symptom.** With `corrects_units = true`, older months kept the wrong unit for up to 30 days.

**Cause.** A fetch requests only a thirtieth of the older periods.

**Fix.** A corrected unit writes the file `.refresh` before the rows are stored. While that exists, a fetch requests every period.

**Test.** `test_corrected_unit_applies_to_every_stored_period`.

**Cost.** One full fetch after a correction.
