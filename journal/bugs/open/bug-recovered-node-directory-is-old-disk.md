# A node directory that `recover` wrote is later an old disk (open)

**Known issue (lost or forked data).** `recover` leaves a ledger in `cluster/nodes/NAME/data`. If that directory later replaces a lost machine while another replica
is down, `nodes list` advises `resume-without`, which can lose confirmed changes. Delete `data` from those copies once the replicas run.

**Found by** an independent tester. After a recovery, b stops, and a and c commit a withdrawal. Both lose power, a's machine is replaced from `cluster/nodes/a`,
and a and b start. After the advised `nodes resume-without c`, the withdrawn release is current on all replicas, and `audit` passes.
With an empty data directory on a, the command is refused and nothing is lost.

**Cause.** The epoch's first state counts as an intact disk, so a lost disk becomes [an old one beside a waiver](bug-waiver-with-old-disk.md) without any snapshot.

**Expected failure.** `test_node_directory_that_a_recovery_wrote_loses_no_withdrawal_on_a_new_machine`.
