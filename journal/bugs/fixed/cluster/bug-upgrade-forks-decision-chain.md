# An upgrade with a lagging replica forked the ledger

Case: `upgrade-forks-decision-chain`. **Found by** a tester of the operator's tools.

**Symptom.** After the upgrade from 0.3.0, one replica had another hash for every decision, and refused the moves to history files. `audit` passed. The cluster stopped when a site changed its replica.

**Cause.** That replica applied its last entries with the new build, which wrote the same values in a newer encoding. The chain and the history files hash the stored bytes.

**Fix.** A value now has one encoding, and an upgrade first gives every replica the leader's rows, which also repairs an existing fork. `audit` compares all rows. See [ledger version 6](../../../decisions/cluster/ledger-version-6.md).

**Test.** `tests/operations/test_upgrade_replicas.py`, on directories that 0.4.0 wrote, `tests/operations/test_ledger_audit.py` and `crates/ledger/tests/ledger/synchronization.rs`.

**Cost.** An upgrade sends the whole ledger through the log once, and each audit reads it on every replica.
