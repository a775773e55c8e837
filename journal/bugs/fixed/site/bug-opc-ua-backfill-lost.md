# Backfilled OPC UA values were skipped

Case: `opc-ua-backfill-lost`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** 576 values of each node were missing, without a warning.

**Cause.** The second page began at the last timestamp of the first, although the server returns values in the order of their insertion.

**Fix.** A request is narrowed until one page holds its result.

**Test.** `test_opc_ua_history_may_be_unordered_have_units_and_lack_a_source_timestamp`.

**Cost.** The cut pages are read in vain.
