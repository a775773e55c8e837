# A header that stopped stating a unit erased that of the stored rows

Case: `header-without-unit-erases-stored-unit`. **Found by** a tester of the fixes, also in 0.4.0.

**Symptom.** After `inflow [l/s]` became `inflow`, all 900 rows were read as m3/h.

**Cause.** A column with the same readings took the response's header.

**Fix.** It keeps the stored header if only that states a unit, as an empty unit cell keeps the stored one.

**Test.** `header_that_stops_stating_a_unit_keeps_the_stored_one`.
