# Addresses that arrived on a full disk were never stored

Case: `full-disk-loses-replica-addresses`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** After all replicas had been replaced, a restart cut the site off.

**Cause.** The list in memory changed before the write, so no later update found a difference. The revoked identities had the same fault.

**Fix.** Both lists still apply at once, since the site needs them, and each update repeats a failed write.

**Test.** `list_whose_write_failed_applies_at_once_and_is_stored_by_the_next_update`.
