# `nodes list` showed no leader

ID: R4. **Found by** repeated runs of the test suite on release 0.2.0: `test_manual.py` failed in 1 of 8.

**Cause.** A follower can confirm the membership through the leader before the leader's own phase becomes ready. The list took each
role from the node's own health, and gave a role only to a ready node.

**Fix.** The list also takes the leader's name from the status that the quorum confirmed, and prints it before the node's problems.

**Test.** `leader_of_the_quorum_is_named_before_its_own_health_is_ready`. **Cost.** The JSON of `nodes list` gains `is_confirmed_leader`.

`test_manual.py` then passed 30 of 30 runs under CPU load.
