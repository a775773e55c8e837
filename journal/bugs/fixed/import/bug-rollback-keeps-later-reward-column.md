# A rollback keeps the reward column of the undone task

Case: `rollback-keeps-later-reward-column`. **Found by** a tester who reviewed fb808dc, which caused it.

**Symptom.** A run names a cost column as `columns.reward` by mistake. After the rollback, or with no release at all, the earlier version is
derived with that column and gives no setpoints.

**Cause.** A derivation preferred any later task text with the same hash, which omits `[columns]`.

**Fix.** It uses the release's own text, and the later one only if the log, `shared_columns` or `[format.columns]` lacks one of its names.

**Cost.** While the log can be read with the old names, the released policy keeps them. After a rename, each derivation starts with a failed import.

**Test.** `test_rollback_restores_the_reward_column_of_its_release` in `tests/operations/test_agent_recovery.py`.
