# A removed node or a stolen backup could sign versions for good (J8)

Found by a reader of the journal of release 0.2.0.

**Symptom.** A restored cluster adopted any version or revocation that the ledger's one signing key had signed, and every former
replica and backup held that key.

**Cause.** Nothing replaced the key.

**Fix.** The leader adds a key whenever the authority or the set of revoked identities changes, once no revoked node is a member.
Documents carry a signature from each key, and a ledger requires those of all keys that it has. Replacing the key was rejected:
an older backup could then verify no later version, nor the revocation itself. The key waits while a restore can still adopt
versions, since those lack its signature.

A backup from before the rotation still accepts a thief's documents. The thief holds all that it holds.

**Tests.** `crates/ledger/tests/ledger/signing.rs`, `test_revocation_and_rotation_each_add_a_signing_key`.

**Cost.** A new command and table, and about 81 bytes per key in each manifest. A new or upgraded cluster adds one key at once.

**Left open in 0.3.0.** A backup from before the rotation adopts a thief's version, even after a site has returned the revocation. The expected failure is
`backup_before_a_rotation_refuses_what_the_earlier_key_signed_after_it`.

[Attestations](bug-newer-backup-refuses-restored-history.md) do not close this. A forged child of the last version looks like a real one that only one
site has seen, and requiring a majority would lose the real one. The list would have to carry a public key of each rotation, and a restore would
have to adopt nothing until a majority has returned that list. That was not built.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. A chain under a later authority outranks every chain under an earlier one, whatever the backup's age. Tests: `rotation_outranks_a_longer_chain_under_the_replaced_key_in_any_order` and `test_statement_of_a_replaced_authority_neither_stops_the_cluster_nor_revokes_a_site`.
