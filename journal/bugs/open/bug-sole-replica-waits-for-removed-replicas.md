# The last replica waits for the removed ones (sole-replica-waits-for-removed-replicas, open)

**Known issue (stalls and crashes).** After `nodes remove` leaves one replica, it waits for the removed ones at its next start
until they are deleted from its `[[nodes]]`.

Found by a tester of the unreleased 0.3.0. Release 0.2.0 has it too.

**Symptom.** After `nodes remove` of b and c, a restarted a reports "waiting for b, c", even with `--sole-replica`. Nothing is lost, and it
starts once b and c are deleted from `nodes` in its configuration.

**Cause.** A single voter waits for half of its configured `nodes`, which protects a new epoch and an old disk from before the cluster
grew. `nodes remove` does not edit that list.

**Failed attempt (old-sole-disk-serves-after-regrowth).** The list was ignored if a leader had changed the membership in this epoch, and
the runtime record or `--sole-replica` confirmed the disk. A second tester shrank a cluster to a, moved a to another machine, added b and c
again, and started a on the first machine while b and c were down, or paused for 0.9 s. It led alone, without an acknowledged change.
The runtime record covers only its own machine, so that disk is indistinguishable from a current one until b or c answers.
The change is undone in full, since `nodes` also catches a wrong `--sole-replica`.

**Tests.** `only_remaining_replica_waits_for_the_replicas_in_its_configuration` fails with that attempt.
`only_remaining_replica_restarts_without_the_removed_ones` is an expected failure.
Both start a with the same disk, record and configuration, and with b and c silent, so no rule passes both.
