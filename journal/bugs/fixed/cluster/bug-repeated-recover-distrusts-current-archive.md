# A repeated recovery skipped the numbers of a current archive

Case: `repeated-recover-distrusts-current-archive`. **Found by** a tester of the operator's tools.

**Symptom.** After two `recover URL` commands in a row, version 2,000,000 followed version 3.

**Cause.** An archive counted as complete only for the directly following epoch.

**Fix.** An epoch in between does not count if it was recovered from the same complete archive, since it publishes nothing without witnesses. See [the decision](../../../decisions/cluster/archive-outage-witnesses.md).

**Test.** `test_numbers_continue_beside_a_silent_site_only_if_no_run_was_active`, and `complete_source_continues_the_numbers_with_a_majority_unless_a_site_has_more`.
