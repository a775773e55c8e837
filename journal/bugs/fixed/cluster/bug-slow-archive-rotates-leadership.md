# With one replica down, a slow archive rotated the leadership for ever

Case: `slow-archive-rotates-leadership`. **Found by** a tester of the fixes to the leadership; 0.4.0 did not have it.

**Symptom.** A blob that took over 15 s to archive caused a transfer every 15 s, and the cluster answered no read. Each new leader started the write again.

**Cause.** A leader yielded for any error of the archive, including `Slow`. Only a leader writes, so no follower reported that error, and each looked healthier.

**Fix.** Slowness still suspends the archive, but only a failed request impairs a leader.

**Test.** `test_leader_finishes_a_slow_write_while_another_replica_is_down`.

**Cost.** While the archive cannot be suspended, commits wait for a leader whose own link to it is slow, as in 0.4.0.
