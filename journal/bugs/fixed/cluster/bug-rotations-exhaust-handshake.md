# No handshake succeeds after 135 rotations

**Found by** a tester of the operator's tools, as `local-copies-exhaust-handshake`.

**Symptom.** Night 136 of `local` hung if each night ran in a moved or copied output directory. After 140 runs of `cluster
rotate-authority`, every command failed with "message buffer full".

**Cause.** A node presented one certificate for each rotation, and rustls refuses a handshake above 64 KiB. Since the fix of
[copied directories](bug-copied-directories.md), `local` rotates the authority in each copy.

**Fix.** A node presents only the last 100 authorities. Its certificate request no longer lists the names of all authorities,
which also grew without bound.

**Test.** `handshake_fits_after_more_rotations_than_a_chain_can_hold` in `crates/protocol/tests/client.rs`, with 600 rotations.

**Cost.** A site that has missed over 100 rotations needs a new token.
