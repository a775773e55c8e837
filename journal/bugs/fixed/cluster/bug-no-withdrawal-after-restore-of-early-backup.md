# After the restore of a backup without versions, `releases withdraw` was refused

**Found by** a tester of the unreleased 0.3.0: `no-withdrawal-after-restore-of-early-backup`. 0.2.0 has it too.

**Symptom.** The backup predated the first run, and the restore was forced before a site had returned a manifest. The
plants ran a policy, and `releases withdraw` answered "there is no version to withdraw". A withdrawal that a late site
returned was not recorded either.

**Cause.** Every release record named a version of the ledger, although a withdrawal ends every policy whichever it names.

**Fix.** A restored ledger without versions records a withdrawal whose version and hash are zero. A rollback can repeat it,
and `audit` and the listings look for no version. A cluster that was never restored and has no version still refuses.

**Tests:** `test_withdrawal_needs_no_version_after_a_restore` and `withdrawal_returns_to_a_ledger_without_versions`.

**Cost.** An `audit` of 0.2.0 reports such a record as a version with another hash.
