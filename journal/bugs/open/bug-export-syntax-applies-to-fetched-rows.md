# The syntax settings of old exports make the fetched rows unreadable

**Known issue (wrong rows or no advice).** `[format]` keys such as `decimal_mark` or `tag_column`, which a site's exports need, also apply to the rows of a PostgreSQL or OPC UA source, so import skips or refuses those.

Case: `export-syntax-applies-to-fetched-rows`. **Found by** a tester of the clients and connectors, in 0.4.0.

**Cause.** Only `control`'s files have a preamble that exempts them. A query's result may need `tag_column` and `quality_column` itself, so a fix must separate the keys of the syntax from those of the layout. None has been tried.

**Test.** `test_decimal_mark_of_the_exports_does_not_apply_to_fetched_rows`.
