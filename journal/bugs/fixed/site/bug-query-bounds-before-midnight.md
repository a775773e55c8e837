# A query that builds a grid from `$1` found no rows

Case: `query-bounds-before-midnight`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** `generate_series($1, $2, ...)` joined nothing.

**Cause.** The bounds are a microsecond before midnight.

**Fix.** If a request gives no row, or its first row shows that offset, it is repeated with `$1` at midnight.

**Test.** `test_query_may_build_a_grid_from_its_bounds`.

**Cost.** An empty period takes two queries.
