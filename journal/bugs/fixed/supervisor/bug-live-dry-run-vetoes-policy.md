# Piping the log through `advise --live` vetoed the policy

Case: `live-dry-run-vetoes-policy`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** After `advise --live < log.csv`, every later release was "Not adopted: the log has 0 rows of the plant's own controller".

**Cause.** The advice on history was stored as advised periods and blocks, and only a current row in the same process removed it.
History before a delayed feed, which has no current row, stayed too.

**Fix.** While a feed is faster than real time and its advice is not followed, the stored records omit it. Only the newest row of each series is kept, since
a delayed feed may act on it, unless it is over a day old and earlier advice was ignored.

**Tests.** `a_process_that_only_reads_history_stores_no_advice_and_no_block`, `only_the_newest_row_of_a_history_before_a_delayed_feed_is_stored`.

`test_measured_savings_are_those_of_the_savings_command` made its trial by piping a log. Its feed now follows the advice, and its assertions are unchanged.

**Cost.** A test with today's log marks half a block after its last row as advised. History whose setpoints mostly equal the advice counts as followed.
