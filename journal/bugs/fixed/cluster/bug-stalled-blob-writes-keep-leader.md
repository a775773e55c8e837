# A leader whose blob writes timed out never yielded

Case: `stalled-blob-writes-keep-leader`. **Found by** a tester of the fixes.

**Symptom.** One replica was down, and only the leader's link to the archive stalled large requests. The cluster answered nothing for over 100 s.

**Cause.** Each attempt reported the archive as slow after 5 s, which replaced the previous attempt's timeout. A slow archive [causes no transfer](bug-slow-archive-rotates-leadership.md), so the impairment never lasted its 10 s.

**Fix.** A delay does not replace the error of a failed request until the writer has made progress.

**Test.** `test_leader_whose_blob_writes_time_out_yields_while_another_replica_is_down`.

**Cost.** While a replica is down, one failed request before a write of over 10 s causes one transfer.
