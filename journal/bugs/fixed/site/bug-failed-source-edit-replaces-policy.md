# After an edit of `[source]`, a failed fetch replaced the policy by one from a few rows

Case: `failed-source-edit-replaces-policy`. **Found by** a tester of the site's programs.

**Symptom.** A typo made the first fetch fail. The agent derived a policy from the 300 rows in `logs`, and ignored its 12,000 fetched ones.

**Cause.** Other settings have another directory, which was empty.

**Fix.** Until that has a row, the agent reads the directory of the previous settings. Only delaying the derivation would have replaced the policy after the next run.

**Test.** `test_site_trains_on_the_earlier_rows_until_the_edited_source_returns_any`.
