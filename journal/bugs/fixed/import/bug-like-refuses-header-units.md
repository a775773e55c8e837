# `init --like` refused exports whose header states units

Case: `like-refuses-header-units`. **Found by** a tester of a user's first steps, in 0.4.0.

**Symptom.** Each export was said to lack every tag.

**Cause.** The draft's tags omit the unit, and the comparison kept it.

**Fix.** A name is compared without its unit, unless a tag has it.

**Test.** `config_is_copied_to_an_export_whose_header_states_units`.
