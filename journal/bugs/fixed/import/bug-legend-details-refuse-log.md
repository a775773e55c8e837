# A legend's sample count, period or description became part of its tag

Case: `legend-details-refuse-log`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `B1.LOAD (1,440 samples)`, `B1.LOAD (1 Feb 2024)` and `B1.LOAD, Heat load` did not match the tag `B1.LOAD`.

**Cause.** One pattern decided both whether a line names a tag and whether two files have the same point.

**Fix.** These are separate now. A configured tag matches the line up to any separator. The line without its times, sample counts and units must then agree between the files, or else an error names both. A form that the pattern lacks therefore costs an error only if it differs between files.

**Test.** `period_or_sample_count_after_a_tag_is_no_part_of_it`.
