# OPC UA ignored a long `source.timeout_seconds`

**Found by** a review of release 0.4.0.

**Symptom.** A history read of 70 s failed with `BadTimeout`, and one of 40 s let the session expire.

**Cause.** The library kept its request timeout of 60 s, and the session had a controller's timeout of 30 s.

**Fix.** Both follow `source.timeout_seconds`.

**Test.** `test_history_read_may_take_longer_than_the_librarys_timeouts`.

**Cost.** The server keeps the session of a killed fetch for 150 s by default.
