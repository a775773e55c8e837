# After a forced restore, a late site's withdrawal and revocations were discarded

**Found by** a tester of the unreleased 0.3.0: `forced-restore-ignores-late-withdrawal`.

**Symptom.** The only site that had seen a withdrawal and a revocation connected after `finish-restore --force`. Another
plant kept the withdrawn policy, and the revoked site was active.

**Cause.** The ledger accepted the signed list only during a restore, and the agent overwrote its copy.

**Fix.** An agent sends a list of an earlier epoch before it replaces it. The ledger accepts one at any time if it adds a
revocation, or a withdrawal or rollback that is later than the last release. Any other list causes no log entry.

**Tests:** `test_site_returns_a_withdrawal_and_a_revocation_after_a_forced_restore` and
`decisions_of_a_late_site_apply_once_and_undo_nothing_of_the_restored_cluster`.

**Cost.** One request from each site after a restore.

## After a new signing key

The list lacked that key's signature, and was refused. The ledger now keeps the sites that the restore still awaited, and
accepts one list from each with the keys that the restore had. Waiting for the site would have accepted the same list.
Accepting such lists from every site was rejected: any site could then revoke operators with a revoked node's keys, for good.

**Tests:** `only_the_first_list_of_an_unreported_site_needs_no_signature_of_a_later_key`, and the first test with `has_new_key`.

**Cost.** One log entry for each late site. Until it has returned a list, such a site can forge one with a revoked node's keys.

## After a release of the restored cluster

The withdrawal's number could be taken, so it was dropped, and a plant that held its policy kept it. The ledger now stores
it apart from the records. Polls list it in `lost_reversals`, and a site ends each policy with an earlier
time that it undoes. `releases rollback` skips those releases. The signed list holds it too. At first it did not, and a second restore
from the same backup lost it, since the late site had replaced its own list by then.

Skipping release numbers in every forced restore would also work, but the fault test requires them to have no gap there.

**Tests:** `test_late_withdrawal_ends_a_held_policy_after_a_release_of_the_restored_cluster` and
`rollback_skips_a_release_whose_withdrawal_returned_after_a_later_release`.

**Limits.** An agent of 0.2.0 sends no list, and ignores the field. `status` does not name a plant that still runs such a policy.
