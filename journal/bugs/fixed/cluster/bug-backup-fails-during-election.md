# `backup` failed if the quorum was away for a moment

**Found by** a test that failed when its leader stalled for 3 s beside a stopped replica. The failure had been put down to the test.

**Symptom.** `error: the cluster is unavailable: this node has no contact with a quorum of replicas`. A nightly backup that met an election was missing.

**Cause.** It asked each replica once for the ledger, while every other command repeats an unavailable request.

**Fix.** It repeats the request for up to 30 s while any replica runs. If all refuse the connection, it still fails at once.

**Cost.** A backup of a cluster without a quorum fails after 30 s.

**Test.** `tests/operations/test_backup_during_election.py`.
