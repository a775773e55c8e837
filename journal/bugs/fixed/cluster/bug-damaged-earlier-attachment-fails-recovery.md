# Damage to a replaced attachment failed a recovery

**Found by** a second tester of the operator's tools, as a lead.

**Symptom.** `recover URL` failed for a damaged key or last segment of an attachment that it did not need.

**Cause.** Any error in any attachment ended the search.

**Fix.** An error counts only if no later attachment of that or a later epoch is readable.

**Test.** `test_only_damage_to_the_latest_attachment_fails_a_recovery`.
