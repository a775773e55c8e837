# Any higher epoch replaced the cluster

Cases `restore-drill-destroys-cluster` and `restore-on-two-replicas-splits-cluster`, from a tester of release 0.2.0.

**Symptoms.** A test of a backup on a removed replica made three healthy replicas discard their state. Restores on three
replicas within one second gave three leaders.

**Cause.** A node obeyed a strictly higher epoch from any peer, and nothing else.

**Fix.** `crates/consensus/src/succession.rs` decides in one place. An epoch is pending until its founder starts Raft, and
has acknowledged nothing until then.

- Epochs are ordered by number, then established before pending, then by cluster ID.
- A node leaves only for an epoch that admits its name and address, and that one of its own replicas has entered. A later
  source, or a majority of the new epoch's replicas, also suffices, since the node's membership may be old.
- A node that such an established epoch does not admit stops serving, and keeps its state.
- A pending epoch yields to a cluster that worked across the time of the command, or was established after it.
  See [service intervals](bug-service-intervals.md) and [admitted nodes](bug-admitted-node-brings-its-epoch.md).
- A replica with commands that a pending override lacks repeats the override from its own log.

**Rejected.** "A pending epoch yields to any working cluster" would undo a correct restore whenever the other replicas
start a moment before its founder. Ignoring every epoch that does not admit the node would leave a returning old majority
serving for good.

**A failed attempt.** The replica that repeats an override gives no report while its storage is closed. The founder then
went ahead with an empty replica, and the command was lost. It now also waits for replicas that answer without a report.

**Tests.** `crates/consensus/src/tests/succession.rs`.

**Cost.** Four appended fields in a report and one row in the log file, which 0.2.0 ignores. An override waits for a running
replica whose storage has failed, until that one is stopped. A replica that a restore's `nodes` give a wrong address no
longer counts towards its half. Replicas of 0.2.0 still obey any higher epoch.
