# The first task after an upgrade could read any column (`upgrade-drops-column-consent`)

Found by a tester of release 0.2.0.

**Symptom.** Sites that had trained under 0.1.0 uploaded for a task with a new observation, and recorded it as shared.

**Cause.** A directory without `shared-columns.json` counted as a new site's.

**Fix.** A directory with an upload and no record takes the columns and cost columns of the stored task that has the upload's task
hash, before the next run replaces that file. If no stored task matches, it shares only what `shared_columns` lists.

**Test.** `test_directory_of_release_0_1_0_shares_only_the_columns_that_it_trained_on`.

**Cost.** A 0.1.0 site without a matching task, as after a torn `outbox.bin`, must set `shared_columns`.
