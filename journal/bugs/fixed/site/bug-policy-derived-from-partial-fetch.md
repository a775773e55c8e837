# A veto from a partial fetch replaced the adopted policy

Case: `policy-derived-from-partial-fetch`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** After an edit of `[source]`, the agent derived from the first fetched day.

**Cause.** Only runs and log checks waited for the first fetch.

**Fix.** While the history is partial, an installed policy is not derived again from the same release. The end of the first fetch makes a derivation due.

**Test.** `test_partial_first_fetch_neither_delays_a_run_nor_replaces_the_policy`.
