# `evaluate` ignored the order of an edited task's observations

Case: `evaluate-ignores-edited-task`. **Found by** a tester of release 0.2.0.

**Symptom.** After two observations changed places in a generated field fleet's task.toml, `evaluate` printed a cost change of
+41.5% instead of -6.8%, with exit status 0.

**Cause.** The simulator feeds the columns in the generated order, and checked only their count.

**Fix.** Loading a generated fleet's evaluator compares the names in its task.toml with the simulator's, as the heating check does.
`evaluate` and `compare` refuse, and `local` says that it cannot evaluate. Expressions and units are not compared, since a user may
derive the same quantity from other columns.

**Test.** `fleet_whose_task_has_reordered_observations_is_not_evaluated`.

**Cost.** None. A policy file does not name its inputs, so one from another directory's task is still taken on trust.
