# A command without placeholders replaced the history by a shorter one

Case: `whole-history-command-shrinks`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** 60 stored days became the 3 that the historian still had.

**Cause.** That path lacked the comparison of line counts.

**Fix.** Both paths store through one function. A response is merged into the stored file by row ([history sources](../../../decisions/site/history-sources.md)).

**Test.** `test_error_pages_fail_the_fetch_and_retention_removes_no_row`.
