# A model that was lost beside a late replica failed every later `backup` and `audit`

Case: `late-replica-blocks-backups`. **Found by** a tester of the fixes to the recovery.

**Symptom.** The recovery ended while one replica was down. Afterwards the loss counted as a new one.

**Cause.** A model is forgotten only when every node has answered, and nothing repeated that search. `audit` and `backup` had begun to excuse only forgotten models.

**Fix.** The recovery records the models that it could not decide on. They are excused meanwhile, and the replicas repeat the search until every node has answered.

**Test.** `tests/operations/test_lost_model_beside_late_replica.py`.

**Cost.** One table and one command in ledger version 6. While such a node is down, each replica asks for one model every second.
