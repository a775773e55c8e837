# A tag line hid the unit in the file's name

Case: `legend-tag-hides-file-name-unit`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `load_MW.csv` with a line `Tag:,load` was read as kW.

**Cause.** The legend's tag replaced the whole name.

**Fix.** A name that import knows comes before the legend's tag, which is still compared between files.

**Test.** `test_unit_in_the_file_name_applies_beside_a_tag_line`.
