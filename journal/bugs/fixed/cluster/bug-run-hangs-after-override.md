# A run publishes nothing after `override-quorum`

Case: `run-hangs-after-override`. **Found by** a tester of release 0.2.0.

**Symptom.** The surviving replica had the log but, with a full disk, not the files, and one lost replica stayed down. The restore
finished, and the next run ended with 0 of 3 versions. Starting the missing replica avoids it.

**Cause.** A restore checks only the models. A lost merge state is dropped only if every node says that it lacks
it, also one that never joined the epoch.

**Fix.** The merge state is stored on a majority, and holds only trust that later rounds learn again. If no node delivers it and a
majority of the voters answers that it has no copy, the round starts without it. This also covers a backup that lacks the file, and
a silent worker. Models keep the stricter rule, since they cannot be recomputed.

**Cost.** If the only copy is on a silent replica, the sites' trust starts over. A paused replica delays that round by the transfer
timeout of 60 s.

**Test.** `rounds_continue_after_an_override_without_the_merge_state_while_a_lost_replica_stays_down`.
