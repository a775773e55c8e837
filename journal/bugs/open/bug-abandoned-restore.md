# An abandoned restore later replaced a working cluster (partly open)

**Known issue (lost or forked data).** `recover` cannot be abandoned: the `cluster` directory then has only the new epoch's credentials. Keep a copy of the directory, or
finish the recovery.

Cases: `abandoned-restore-replaces-live-cluster`, `pending-restore-reverts-later-work`, `abandoned-restore-wins-after-crash`,
`restore-dropped-if-its-replica-is-late`. **Found by** three testers of the unreleased 0.3.0.

**Symptom.** The operator ran `restore` on one replica, but the other two returned and ran further nights. When the first was started, the cluster went back to the backup.

**Cause.** Only a quorum that lasted across the command's time cancelled a pending epoch, since the other replicas may simply start before its founder.

**Fix.** A later quorum also cancels it, if it has recorded an operator's change since the command, or published in a new run. Both are required, because reports
are created up to 2 s apart, and a change just before the stop could look later than the command.

**A failed attempt.** The first fix counted any publication, so an interrupted run that resumed for a few seconds cancelled an intended restore. It also
read the ledger, which after a crash is an old checkpoint. The time is now kept in `service-intervals`.

**Tests.** `pending_restore_yields_only_to_a_majority_that_has_recorded_a_change_since`, and the last two in `tests/operations/test_epochs.py`.

**Cost.** One appended field in a report, and three ledger reads for each heartbeat. A restore must be repeated if the other replicas start first,
and a scheduled run begins and publishes.

**Since the [decision log](../../decisions/cluster/decision-log.md),** which replaced the code and tests above: no replica changes until its files are copied, and none follows another epoch. The expected failure is `test_operator_reaches_the_cluster_after_an_abandoned_recovery`.
