# The agent's own restart on a partly written site.toml widened `shared_columns`

**Found by** a tester of the site agent and connectors, as a lead from the code.

**Symptom.** A site had removed a column from `shared_columns`. The agent restarted itself while site.toml ended before that key, and
then uploaded a model that was trained on the column.

**Cause.** The truncated file is valid, and the key's default is the first task's columns. The engineer did not choose the time of the restart.

**Fix.** The old process passes its list to the new one, which uses it if the file lacks the key. Checking the file before the restart
was rejected: the new process reads it again.

**Test.** `test_own_restart_on_a_truncated_config_keeps_shared_columns`.

**Remainder (a start by the engineer or the service manager).** Such a start cannot tell a truncated file from an edit. So each start with the key stores its
value in `listed-columns.json`, and the default is now the first task's columns that this list has too. Using the list alone was rejected, since
removing the key must still take back a column that it added. `local` clears the list each night, because it writes the config itself.
The tests are `test_start_on_a_truncated_config_keeps_shared_columns` and `default_of_shared_columns_is_within_both_the_first_task_and_the_last_list`.

**Cost.** Removing the key no longer shares a column that its last value lacked. The import's error says to list that column.

**Remainder (`rebuilt-directory-shares-omitted-column`).** A tester of that fix deleted the data directory under the agent, after the key was gone. The agent rebuilt it
without `listed-columns.json`, and uploaded a model that was trained on the omitted column. The rebuild now writes that file first. A loss under a stopped agent had the same
effect, since the default then comes from the task of the last upload. So the file also has a copy in `credentials_directory`, if that is writable. The tests are
`rebuilt_directory_keeps_the_last_value_of_shared_columns` and the end of `default_of_shared_columns_is_within_both_the_first_task_and_the_last_list`.

**Remainder.** [A read-only credentials directory has no current copy](../site/bug-read-only-credentials-lose-listed-columns.md).
