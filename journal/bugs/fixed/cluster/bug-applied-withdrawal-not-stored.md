# A site applied a withdrawal that it could not return

**Found by** an intermittent failure of `test_held_release_ends_after_a_withdrawal_between_two_forced_restores`. [At first](../../../measurements/ci-time.md) only that test was changed.

**Symptom.** A site removed its policy after a withdrawal, and all replicas were lost a moment later. The recovery lacked the withdrawal, and a held plant kept the policy.

**Cause.** The poll's reply ends a policy at once. A site whose chain has diverged, or is several pages behind, gets the withdrawal's record only in a later reply.

**Fix.** Such a reply also has a signed statement with each task's last withdrawal or rollback, and the revocations. The site keeps it like the restrictions of a recovery in progress, until it has the records.

**Rejected.** Applying the withdrawal only after the search, which would delay it, and never apply it on a full disk.

**Test.** `test_site_returns_a_withdrawal_that_it_applied_during_its_search_for_a_fork` cuts the link after the first reply. The earlier test no longer waits for the record.

**Cost.** The poll's reply has the field `restrictions`, with one more signature for each incomplete page. Agents of 0.4.0 ignore it.
