# A second label hid a changed point

Case: `point-id-line-hides-legend-change`. **Found by** a tester of the fixes. 0.4.0 has it too.

**Symptom.** Two sensors were merged if the files had lines for both `Point name` and `Point ID`.

**Cause.** A legend with two labels gave no tag.

**Fix.** Labels are ranked as column names are, and the best one counts.

**Test.** `test_changed_point_is_refused_beside_a_line_with_its_id`.
