# `replica_addresses` overwrites the announced addresses

Case: `replica-addresses-overwrites-announced-list`. **Found by** a tester of release 0.2.0.

**Symptom.** One command ran with a wrong `replica_addresses`. After the key is removed, the agent does not connect, so a
withdrawal does not reach it.

**Cause.** The override is applied with `set_replica_addresses`, which stores it in `credentials/replicas.toml`.

**Fix.** The override exists only in memory, in `enrol` too. The stored list follows the announced addresses even while the key is
set, which also repairs a list that 0.2.0 overwrote, at the first connection.

**Test.** `test_replica_addresses_never_replace_the_announced_list` in `tests/operations/test_agent_recovery.py`.
