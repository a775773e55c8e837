# A refused read before `source.start` failed every fetch

Case: `opc-ua-lookback-fails-the-fetch`. **Found by** a tester of the fixes, as a regression.

**Symptom.** An OPC UA server answered BadOutOfRange for times before its retention, and the first period was never stored.

**Cause.** Any error in the search for the value in force at `start` was fatal.

**Fix.** A bad status of that read ends the search with a warning. A timeout or a lost connection still fails the fetch, so that the next one repeats it.

**Test.** `test_fetch_succeeds_if_the_server_refuses_reads_before_the_start`.
