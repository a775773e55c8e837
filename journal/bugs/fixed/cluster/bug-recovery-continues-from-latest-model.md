# A recovery that loses the best model continues from the latest one

**Found by** the fault test, with `--seed 73421 --faults 12 --sites 40` and only the recovery scenarios and `revoke_site`. Version 6 (10226) was lost, and the recovery published
version 5 (10073) again, although version 2 (10225) survived. Version 3000005 then scored 10009, which violates P5.

**Cause.** `continue_versions` tried `best_version`, and then the versions from the latest back. Release 0.3.0 compared the scores that were comparable. Its tests
`forced_restore_continues_from_the_best_model_that_survives` and `restore_compares_no_scores_of_different_checks_or_fleet_rounds` were deleted with its restore.

**Fix.** The query `find_best_version_with_model` restores that comparison. `continue_versions` uses it, and `prepare_recovery_finish` confirms its result
until a node has the model. A version that a recovery publishes again starts the range of the next search, as in release 0.3.0.

**Tests.** `recovery_continues_from_the_best_model_that_survives` and `recovery_compares_no_scores_of_different_checks_or_fleet_rounds`.
