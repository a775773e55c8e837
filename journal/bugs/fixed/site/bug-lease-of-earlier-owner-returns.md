# The lease of an earlier owner applied again

**Found by** a review of the [lease's design](../../../decisions/site/site-lease.md).

**Symptom.** An agent ran under a new account. When `data_directory` returned to the first one within 72 hours, in the same boot and without an agent, the policy acted on that account's outdated lease.

**Cause.** An account cannot remove the lease of another.

**Fix.** The agent lists the leases that it cannot remove in `ended-leases.json`, with the time since boot. Trusting any account's newer lease instead would let every local user stop a policy.

**Test.** `test_agent_ends_the_lease_of_an_earlier_owner_that_it_cannot_remove`.

**Cost.** One more attempt to open a file for each read of a lease. If that file is lost or cannot be written, the earlier lease still returns.
