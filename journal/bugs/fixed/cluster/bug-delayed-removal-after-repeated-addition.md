# A delayed removal could follow the addition of a present member

**Found by** a developer, by reading, during [the fix of late requests](bug-late-operator-request.md). It was not
reproduced with delayed links.

**How it would show.** `nodes remove c` fails, because the follower's call to the leader is delayed. The operator keeps the
node, and runs `nodes add c`, which succeeds. The call then arrives, and removes c.

**Cause.** The leader refuses a delayed call only if a membership entry is newer than the call's origin. `admit_node` in
`crates/consensus/src/membership.rs` committed no entry for a node that was already admitted.

**Fix.** It commits the unchanged membership in that case, which costs one log entry.

**Test.** `test_addition_of_a_member_outdates_a_removal_on_its_way_to_the_leader`.
