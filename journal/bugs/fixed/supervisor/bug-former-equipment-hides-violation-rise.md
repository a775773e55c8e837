# The former equipment's rows hid a rise of violations

Case: `former-equipment-hides-violation-rise`. **Found by** a tester of the site's programs. A rise from 0% to 5% was not reported, because a replaced pump had violated 15% of the time.

**Cause.** The rates came from the log that is read for the savings, which includes the rows before `equipment_changed`.

**Fix.** The rates count only the steps since then.

**Test.** `violations_before_the_start_hide_no_rise`.
