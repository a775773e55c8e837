# A recovery around an experiment lost production's lineage

**Symptom.** Three results of `recover`, each only after an experiment:

- If the source named production's latest model but lacked its file, the next run failed. It had already made a copy of that version the latest one.
- After the run that follows an experiment, production's best version was forgotten, so the gate compared with a lower score.
- If no model since the last experiment survived, the next run began an untrained policy, although the backup had earlier models of the same one.

**Found by** reading, in the [check of tasks and shards](../../../measurements/promise-check-of-tasks-and-shards.md).

**Cause.** The recovery took a policy to be the versions since the last one that is no merge. Each copy around an experiment is such a version.

**Fix.** `list_lineage` follows the parents, and at production's copy its source. The recovery and the return to production both pick the best surviving model from that
list, and the recovery confirms the files of production's models as well as the experiment's.

**Tests.** `test_production_continues_if_the_disk_lacks_its_model_from_before_an_experiment`, `recovery_after_the_return_to_production_keeps_its_best_version` and
`recovery_without_a_model_since_an_experiment_continues_the_earlier_production`.
