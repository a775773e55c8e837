# Only the first fetch through PgBouncer succeeded

Case: `pooler-prepared-statement`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** Later ones failed with `prepared statement "s1" already exists`.

**Cause.** Named statements stayed on the pooled connection.

**Fix.** Every statement is unnamed. The columns' names and types come from two queries, since the library prepares a named statement to describe them or an enum.

**Test.** `test_fetch_through_a_pooler_changes_nothing_for_its_other_clients`.
