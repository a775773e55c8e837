# `init` ignored the status column of a file with one tag

Case: `status-column-in-tag-file`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** Readings with the status `{fault}` were trained on, without a question.

**Cause.** A single `status` counted as a quality only in a long layout.

**Fix.** It also counts in a file with one tag, and in any file if its cells are qualities. A good quality may stand in braces.

**Test.** `draft_finds_the_status_the_tag_and_the_time_of_measurement`.
