# Nodes misjudged whether a cluster had worked during a restore

Cases `running-worker-cancels-restore`, `epochs-yield-to-each-other` and `partitioned-restore-wins-after-restart`, from a
tester of the unreleased 0.3.0. The first two were regressions of [the takeover fix](bug-epoch-takeover.md).

**Symptoms.** A running worker made a correct restore yield. After an override during an outage, some nodes left for the
new epoch and the others rejected it, so neither had a quorum. A restore behind a partition won after a rolling restart.

**Cause.** Each node reported one interval, from its process start to its last contact. It covered outages, grew back
over the command when contact returned, and ended with the process.

**Fix.** `crates/consensus/src/service_history.rs`. Only voters record intervals, and 5 s without a quorum end one. An
interval that can still be extended is reported up to the present, so no time enters the reports after it was absent.
The last 64 are written to `service-intervals` every second.

**Tests.** `contact_after_an_outage_begins_a_new_interval`, and in `crates/consensus/src/tests/succession.rs`
`running_worker_does_not_cancel_a_restore` and `restore_behind_a_partition_yields_after_the_working_replicas_restart`.

**Cost.** One small write per second without an fsync. A running survivor joins an override no earlier than 5 s after
its loss of the quorum.

**Limits.** A restart forgets the last 3 s, and a power loss what the kernel had not written. A clock that is set between
a stop and a start shifts the saved intervals. The losing state is archived in each case.
