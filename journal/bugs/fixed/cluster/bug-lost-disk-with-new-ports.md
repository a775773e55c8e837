# `local` hangs after a lost disk and a taken port

Case: `lost-disk-with-new-ports-hangs`. **Found by** a tester of release 0.2.0.

**Symptom.** One replica lost its data, and another program held one of the ports, so `local` took new ones. That night and later
ones never start. Either event alone is harmless.

**Cause.** A stored voter is matched by its ID, or by its name and addresses. The ID and the addresses both
changed.

**Fix.** In a deployment the wait is right: the old voter can still run at its old address, behind a partition. `local` knows more,
since it starts every replica under the lock of its output directory. It passes the hidden option `--unique-names`, with which a name
proves what an address otherwise does, both for the fence and for the admission. An output directory that already hangs recovers.

**Rejected.** Changing only the taken port fails if that is the wiped replica's, and a copied output directory changes all ports.
Sending `resume-without` and `nodes add` from `local` needs to know in advance which disk is unusable, and a corrupt one does not show.

**Test.** `empty_disk_on_new_ports_rejoins_only_if_names_are_unique`, which also checks that a deployment still waits.
