# A corrected unit never replaced the stored one

Case: `corrected-unit-is-ignored`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Rows stayed in l/min after the source had corrected their `unit` to m3/h.

**Cause.** OPC UA's rule, that an unchanged reading keeps its unit, applied to every source.

**Fix.** Only OPC UA has that rule. For other sources, only an empty unit keeps the stored one.

**Test.** `unit_cell_is_corrected_but_not_emptied`, and `test_corrected_unit_replaces_the_stored_one`.
