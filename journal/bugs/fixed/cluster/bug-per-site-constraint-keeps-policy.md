# A constraint that became `per_site` started no new policy

Case: `per-site-constraint-keeps-policy`. **Found by** a tester of the clients' histories.

**Symptom.** After a change of only a constraint's `per_site`, the next run continued the previous policy, and replaced the release without a comparison.

**Cause.** `Task::compute_hash` omits that key, and the ledger compares only that hash. Uploads and policy files name the hash, so it cannot change.

**Fix.** Before a run's first round, the leader compares the previous version's task with the run's. If a constraint is narrower, it publishes an untrained new start, as it does for a changed check. No format changes.

**Test.** `constraint_that_becomes_per_site_is_a_new_start`. It replaces the expected failure that asked for another hash.
