# `control --task` ignored a changed reward column

Case: `control-keeps-replaced-reward-column`. **Found by** a tester of the clients and connectors.

**Symptom.** The alliance changed only `columns.reward`. `control` kept the old meter, and the policy acted in 672 of 864 steps at an extra cost of 69%.

**Cause.** The installed task replaced the given one only if their hashes differed, and the hash omits `[columns]` and `[signals]`.

**Fix.** Without `--policy`, the installed task always applies, as it does for `advise`.

**Test.** `test_the_installed_task_replaces_a_given_one_with_the_same_hash`.

**Cost.** Contracts that a site wrote only into its own copy of the task must move to `site.toml`.
