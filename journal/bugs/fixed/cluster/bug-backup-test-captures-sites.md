# A backup test took plants away from the cluster (backup-test-captures-sites)

Found by a tester of the unreleased 0.3.0.

**Symptom.** A backup was tested on a removed replica's machine, as documented. Plants that had been offline dialled it, stored its
address as the only one, and missed every later withdrawal. `backup` on a stopped replica also saved the test cluster's ledger.

**Cause.** A test cannot be told from a real restore, yet the agent replaced its addresses with those of any view. `download_ledger`
took the first configured node that answered.

**Fix.** The agent only adds the addresses of an epoch until it has verified a version of it, after which it refuses earlier epochs
anyway. `download_ledger` requires a cluster that lists this node, or most of its `nodes`. A plant that reaches a test still stays there
while it runs, so the documented test now uses an address that nobody dials.

**Rejected.** Keeping the addresses only while `is_restoring`. A test's restore can end too.

**Tests.** `addresses_of_a_new_epoch_replace_the_others_only_after_its_first_version` and `backup_ignores_a_backup_test_on_a_removed_replica`.

**Cost.** Until the first version after a restore, a site may dial addresses that are gone.

**Left open in 0.3.0.** A site that has reached the test gets the cluster's withdrawal only when the test stops. The expected failure is
`test_site_that_reached_a_backup_test_gets_the_clusters_withdrawal`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. `recover --verify` tests a backup without a socket or a signing key, so no test cluster exists. Test: `test_backup_holds_no_plaintext_and_its_verification_needs_only_the_backup_key`.
