# A restored backup of 0.1.0 accepts any version (J25, open)

**Known issue (leaks and access).** A restored backup of 0.1.0 accepts any version from a site, and no later revocation.

Found by a reader of the journal of release 0.2.0.

**Symptom.** Its ledger adopts the first child of its latest version that any site returns, and ignores returned revocations.

**Cause.** Release 0.1.0 had no signing key. A backup made after the upgrade has one.

**Why it is open.** The ledger would have to count the sites that return each document. A version that only one site has seen would
then be lost, and the restore would need to be forced. That was not tried.

**Test.** `backup_without_a_key_refuses_one_sites_forged_version`, which is expected to panic.
