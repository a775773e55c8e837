# After a restore, a held plant kept a rolled-back version that was released twice

**Found by** a tester of the operator's tools, in the unreleased 0.3.0. 0.2.0 has it too.

**Symptom.** A plant held release 1. After the backup its version was released again and rolled back. After the restore the plant kept it.

**Cause.** The sites' signed list had only the last release and the reversals, so nothing showed which version the rollback undid.

**Fix.** `list_returnable_releases` adds the undone releases of a version that was released repeatedly. No ledger rule changes.

**Test.** `returned_rollback_undoes_every_release_of_its_version`.

**Cost.** One record in the signed list for each such release since the last withdrawal.

**Left open in 0.3.0.** The restore records no ordinary release whose model is lost, and changing that needs a new ledger version:
`returned_rollback_undoes_every_release_of_a_version_whose_model_is_lost`.

**Closed** by the [decision log](../../../decisions/cluster/decision-log.md), which replaced the code and tests above. Every release returns, whether its model survives or not. Test: `returned_rollback_undoes_every_release_of_a_version_whose_model_is_lost`.
