# A recovery accepts decisions that a replaced authority signed (open)

**Known issue (leaks and access).** Unless the cluster ran after `cluster rotate-authority`, a recovery trusts the earlier authority. A thief with a replica's
disk and keys can then enrol a site and choose the release during the recovery, and revoke sites and keys after it, even after another rotation.
Let only the plants reach the replicas until the first new version, and check `sites list`, `keys list` and `releases list` before you resume releases.

**Found by** an independent tester. In both histories, the thief runs copies of the replicas, makes decisions there, and enrols a site whose agent returns them.

| History | Result | Expected failure in `tests/operations/test_authority_generations.py` |
|---|---|---|
| All disks are lost. `rotate-authority`, then `recover` | The longer, forged chain wins. Its release is current, and its site is active | `test_authority_that_was_replaced_before_a_recovery_chooses_no_release` |
| `recover` ends with all sites. `rotate-authority`, and the nodes restart | The forged revocations and withdrawals apply, and `changes` lists none | `test_authority_that_a_recovery_and_a_rotation_replaced_revokes_no_site` |

**Cause.** Only a running cluster writes a rotation into `GENERATIONS`, so `recover` does not pass on that `root` has replaced the source's generation.
`is_generation_replaced` also looks only at rotations of the statement's own epoch. `may_be_lost_site` admits any site certificate of an earlier authority during
the recovery, and an unknown site's until the epoch's first version. An enrolled site that has not reported can return such a chain at any later time.

**Difficulty.** An honest late site returns its withdrawal under the same earlier generation, and that must survive a routine rotation
(`test_site_returns_a_withdrawal_and_a_revocation_after_a_forced_restore`). So the operator has to state that a generation was stolen, for example as an option of `recover`.
