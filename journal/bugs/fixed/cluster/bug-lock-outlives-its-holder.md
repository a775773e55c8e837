# The lock of a data directory outlived the override that held it

**Found by** CI. `rounds_continue_after_an_override_without_the_merge_state_while_a_lost_replica_stays_down` failed with "a running replica uses …; stop it first".

**Cause.** `override_quorum`, `restore_ledger`, `create_backup` and `local` released their `flock` by closing the file. The lock belongs to the open file description, which
a child shares from `fork` until `exec`. The cluster tests share one process, so another test's reference command could hold the lock when the node started.
Only a node's stop unlocked explicitly. redb 5.0.1 does so in `close`.

**Wrong guess.** The same cause had shown as an open port (`bug-test-restarts-node-on-open-port.md`), and that repair did not look for other inherited descriptors.

**Fix.** `FileLock` in `crates/protocol/src/file_lock.rs` unlocks when it is dropped, and those commands use it. The agent, `advise` and `control` do not fork. No cost.

**Test.** `dropped_lock_is_free_while_a_duplicate_descriptor_is_open`. With a preloaded library that delays `execvp` by 150 ms, the first run of the cluster
tests failed as in CI before the fix, and three of three passed after it.
