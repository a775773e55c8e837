# A date on the tag's line refused the log

Case: `legend-line-with-dates-refuses-log`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** Exports with `Tag:,B1.LOAD,Exported:,DATE` counted as different points.

**Cause.** The rest of the line became the tag.

**Fix.** The tag is the first cell after its label.

**Test.** `test_tag_line_may_also_state_the_period_of_its_file`.
