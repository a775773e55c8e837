# Beside read-only credentials, a lost data directory shared an omitted column

**Fixed** with the [site lease](../../../decisions/site/site-lease.md): only site.toml lists the shared columns, and without the key there are none.
Both cases of `test_lost_data_directory_shares_no_omitted_column_beside_read_only_credentials` pass. The rest of this entry describes release 0.3.0.

**Found by** a tester of the [copy of `listed-columns.json`](../import/bug-restart-widens-shared-columns.md) as a lead, and reproduced by a developer.

**Symptom.** `credentials_directory` was read-only when the site removed `level` from `shared_columns`. Then the data directory was lost under a stopped agent, and site.toml
lacked the key. The agent uploaded a model that was trained on `level`.

**Cause.** The copy kept the earlier list, so the default came from the task of the last upload. In the same way, an earlier copy of the data directory hid a narrower list in the credentials.

**Fix.** If the agent finds its data directory lost, the key absent and the credentials not writable, the default is no column. Otherwise the default has only the names that both files list, and each
start writes that list to both, which repairs a copy once its directory is writable.

**Tests.** `test_lost_data_directory_shares_no_omitted_column_beside_read_only_credentials` and `outdated_file_of_listed_columns_adds_no_column_and_is_repaired`.

**Cost.** After such a loss, a site that never set `shared_columns` must set it before it trains again. The import's error names the columns.

**Still open.** If the credentials are writable again when the agent finds the loss, and it has not started in between, no file shows that the list was narrowed. The state equals that of a site which
never narrowed it. The expected failure is the first test's case `True`. A site that has never uploaded also cannot tell the loss from a first start.

**Not a bug.** `share_task_columns` would fail on a read-only file system, but only `local` calls it, after it has issued new credentials in the same directory.
