# `audit` compared only the voters' ledgers

**Found by** a tester of the ledger, by reading.

**Symptom.** A standby, a shard or a worker with another ledger passed the audit, although each answers reads.

**Fix.** The audit compares every node that has joined. One that does not vote and does not answer gets a warning, so a dead worker fails no audit.

**Test.** `test_audit_fails_if_one_table_of_a_replica_or_worker_differs`.
