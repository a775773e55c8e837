# A copy of a directory passed for its original

Cases `copied-data-directory-evicts-replica` and `copied-output-loses-ledger`, from testers of release 0.2.0.

**Symptoms.** A replica with another's data directory took over that one's vote. A night in a copy of `local`'s output
directory made the replicas of the directory that started second discard their state.

**Cause.** A node ID and an authority were all the identity that a node had, and a copy has both.

**Fix.**

- A node whose stored membership lists its ID under another name archives that state and joins as a new node. The leader
  also refuses to rename an ID.
- A node waits while a member with its ID answers at another address.
- `local` records the inode and path of its state directory. If they differ, it rotates the authority and takes new ports.
  Ports alone would not do, since the stored membership has the old ones.

**A failed attempt.** An unrelated authority for the copy stopped every agent, whose history names the first authority.

**Tests.** `crates/consensus/src/tests/copies.rs` and `tests/test_local_copy.py`. The first case passed in one run of the
unfixed code. Its Rust test starts the copy before the original, and failed there.

**Cost.** A moved output directory, or one of an earlier release, gets new certificates and ports once. A replica cannot be
renamed by editing its configuration, which was never documented.
