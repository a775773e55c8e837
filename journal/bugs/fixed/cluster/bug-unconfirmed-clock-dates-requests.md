# A replica without the cluster's time dated the operator's requests

Cases: `unconfirmed-clock-skips-night` and `wrong-clock-release-outlives-withdrawal`. **Found by** a tester of the core. Release 0.2.0 has the first too.

**Symptom.** A replica restarted with its clock ahead, while it reached only one other restarted replica, or none on its API port. A schedule that it acknowledged
skipped the next night without a record, and `--finish-within 1h` meant 26 hours. A release that it dated two hours ahead outlived its withdrawal: a restore took the
withdrawal, which had a higher number and an earlier time, for part of an abandoned history.

**Cause.** `get_now_ms` uses the system clock until a majority has confirmed a time. Only certificates and the planner tested for that.

**Fix.** Such a node answers 503 to `PUT /v1/schedule` and to a run with `finish_within_ms`, so the client tries another. A withdrawal or rollback must never wait, so it is
dated no earlier than any release in the ledger instead. That also covers a majority whose clocks were ahead.

**Rejected on paper.** Dating every release that way would extend one wrong date to all later ones.

**Tests.** `test_replica_without_the_clusters_time_dates_no_schedule_and_no_deadline` and `test_restore_keeps_the_successor_of_a_release_that_is_dated_in_the_future`.

**Cost.** Two replicas that disagree about the time accept neither request until the third returns or a clock is corrected. A reversal after a misdated release shows that date.

**Left open in 0.3.0.** If a backup ends with such a release, its restore ignores the ordinary releases that were made before that date. The plants return to the backup's release.
The expected failure is the case `create` of the second test.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. The chain orders releases, and no clock does. The case `create 1` of the second test passes.
