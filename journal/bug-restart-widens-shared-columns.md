# The agent's own restart on a partly written site.toml widened `shared_columns` (partly open)

**Found by** a tester of the site agent and connectors, as a lead from the code.

**Symptom.** A site had removed a column from `shared_columns`. The agent restarted itself while site.toml ended before that key, and
then uploaded a model that was trained on the column.

**Cause.** The truncated file is valid, and the key's default is the first task's columns. The engineer did not choose the time of the restart.

**Fix.** The old process passes its list to the new one, which uses it if the file lacks the key. Checking the file before the restart
was rejected: the new process reads it again.

**Test.** `test_own_restart_on_a_truncated_config_keeps_shared_columns`.

**Cost.** Removing the key takes effect only at a start by the engineer or the service manager.

**Still open.** Such a start cannot tell a truncated file from an edit, so it uses the default and can upload a model that was trained on a
removed column. The expected failure is `test_start_on_a_truncated_config_keeps_shared_columns`.
