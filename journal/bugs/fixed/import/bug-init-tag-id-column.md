# `init` refused a long table with `tagid`

Case: `init-tag-id-column`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** The error blamed its timestamps.

**Cause.** The name was not among those of a tag column.

**Fix.** Each of those names may end in `id`.

**Test.** `draft_finds_the_status_the_tag_and_the_time_of_measurement`.
