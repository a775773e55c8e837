# A stored value that the response lacks gets the response's quality

**Known issue (wrong rows or no advice).** If a `[source]` empties a reading that it had flagged as bad, and now flags that row as good, the stored reading is imported.

**Found by** the developers, with a probe of a tester of the fixes.

**Cause.** The merge restores the stored number, but takes the row's flag from the response.

**Why it is open.** The merge does not know `format.good_quality`. Keeping the stored flag would instead ignore a source that withdraws a reading by emptying it and flagging it as bad, which is the likelier change. A fix must give the merge that setting.

**Test.** `value_that_the_response_lacks_keeps_its_bad_quality` is expected to fail.
