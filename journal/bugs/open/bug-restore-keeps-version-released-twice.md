# After a restore, a held plant kept a rolled-back version that was released twice (partly open)

**Known issue (harm to a plant).** If a restore loses the model of a version that was released twice and then rolled back, a held
plant that was offline keeps that version. `releases withdraw` removes it.

**Found by** a tester of the operator's tools, in the unreleased 0.3.0. 0.2.0 has it too.

**Symptom.** A plant held release 1. After the backup its version was released again and rolled back. After the restore the plant kept it.

**Cause.** The sites' signed list had only the last release and the reversals, so nothing showed which version the rollback undid.

**Fix.** `list_returnable_releases` adds the undone releases of a version that was released repeatedly. No ledger rule changes.

**Test.** `returned_rollback_undoes_every_release_of_its_version`.

**Cost.** One record in the signed list for each such release since the last withdrawal.

**Open.** The restore records no ordinary release whose model is lost, and changing that needs a new ledger version:
`returned_rollback_undoes_every_release_of_a_version_whose_model_is_lost`.
