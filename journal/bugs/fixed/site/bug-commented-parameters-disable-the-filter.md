# Parameters in a comment disabled the period filter

**Found by** a tester of the site's programs. Case: `commented-parameters-disable-the-filter`

**Symptom.** Every fetch failed with "two periods gave the same rows".

**Cause.** The search for `$1` and `$2` included the query's comments.

**Fix.** It skips comments and quoted text.

**Test.** `test_parameters_in_a_comment_select_no_period`.
