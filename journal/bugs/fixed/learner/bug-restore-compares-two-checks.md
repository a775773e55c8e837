# A restore chose its best version by scores of different checks

**Found by** a tester of the unreleased 0.3.0: `forced-restore-compares-two-checks`.

**Symptom.** The reference check changed its scale after the backup. A forced restore published a model of the backup,
which the new check scored 50% below a returned one.

**Cause.** `adopt_version` compared the scores of any two manifests. It and `forget_model` also compared scores of
different rounds of the fleet check.

**Fix.** Both use `is_better_version`. Where the scores are not comparable, the later version wins, unless the earlier one
was still the best when it was published. The scores within each manifest show that. Always taking the later version was
rejected, since it would let permitted drops compound across a restore.

**Test:** `restore_compares_no_scores_of_different_checks_or_fleet_rounds`.

**Cost.** The rule applies from ledger version 3. If the best model is lost, two others that were never compared are ranked by age.
