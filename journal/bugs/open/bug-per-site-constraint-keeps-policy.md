# A change of a constraint's `per_site` starts no new policy (open)

**Known issue (a worse policy).** After a change of only a constraint's `per_site`, the next run continues the previous policy instead of starting a new one.

Case: `per-site-constraint-keeps-policy`. **Found by** a tester of the clients' histories.

**Cause.** `Task::compute_hash` omits that key, and the ledger compares only that hash.

**Why it is open.** Stored tasks with either value have the same hash, and uploads and policy files name it, so the hash cannot change. A fix needs a second key in the revision and the manifest. None was tried.

**Test.** `narrower_constraint_has_another_task_hash` is expected to fail.
