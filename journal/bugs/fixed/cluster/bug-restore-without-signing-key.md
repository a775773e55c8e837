# A restored backup of 0.1.0 accepts any version (J25)

Found by a reader of the journal of release 0.2.0.

**Symptom.** Its ledger adopts the first child of its latest version that any site returns, and ignores returned revocations.

**Cause.** Release 0.1.0 had no signing key. A backup made after the upgrade has one.

**Why 0.3.0 left it open.** The ledger would have to count the sites that return each document. A version that only one site has seen would
then be lost, and the restore would need to be forced. That was not tried.

**Test.** `backup_without_a_key_refuses_one_sites_forged_version`, which is expected to panic.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. A recovery takes only records under a node's signature, which it verifies with the authority and not with a key in the ledger. Test: `test_fuzzed_decisions_do_not_change_the_history_during_a_recovery`.
