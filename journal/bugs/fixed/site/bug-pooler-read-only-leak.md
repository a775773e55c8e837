# A fetch through PgBouncer made other clients' connections read-only

Case: `pooler-read-only-leak`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** The plant's logger could no longer insert.

**Cause.** The settings applied to the session, which the pooler shares.

**Fix.** Each query runs in its own read-only transaction, with `set local`.

**Test.** `test_fetch_through_a_pooler_changes_nothing_for_its_other_clients`.

**Cost.** Two more round trips for each request.
