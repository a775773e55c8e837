# An earlier withdrawal was described as the current one

**Symptom.** After `releases withdraw` and `releases create`, the command said that the plants use their own controllers. After a withdrawal, a new
release and a rollback, the history named the first withdrawal's version.

**Cause.** The hold's reason outlives the withdrawal, and a rollback's record repeats its target's version.

**Fix.** The sentence requires that nothing is released. `fetch_releases`, which the pages and `releases list` share, gives a rollback to a
withdrawal the version of the release before it.

Since ledger version 5 the record itself names that version, so the API and ledger.json are right too. The fear that the next rollback depends on it was wrong: that
follows `restored_release`. Records of earlier releases keep the repeated version.

**Tests.** `test_release_after_a_withdrawal_is_not_described_as_withdrawn` and `test_rollback_to_a_withdrawal_names_the_version_that_it_took_back`.
