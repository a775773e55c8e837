# `init` drafted one tag for two columns

Case: `init-draft-refused-for-two-units`. **Found by** a tester of release 0.2.0.

**Symptom.** For `Heat [MW]` and `Heat [MWh]` it wrote `tag = "Heat"` twice, and `check-log` refused the draft.

**Cause.** The unit was removed without a check that the rest is unique.

**Fix.** A tag keeps its unit if another of the export's names is equal without it.

**Test.** `test_draft_keeps_the_units_that_tell_two_tags_apart`. No cost.

**Follow-up.** The draft was still refused if one of the two columns was empty, since only tags with values were compared. The header's names count
now. Test: `test_draft_keeps_the_unit_of_a_tag_whose_namesake_is_empty`.
