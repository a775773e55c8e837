# The test harness assigned a port twice

**Found by** a developer, when one test of `tests/operations/test_recovery.py` failed in its set-up.

**How it showed.** `cluster create` refused two nodes with the address 127.0.0.1:23110.

**Cause.** `find_free_address` drew one of 11,000 ports and tested it with a bind, but no node had started yet. That hits
about one cluster of three nodes in 3,700.

**Fix.** The function remembers the ports that it has returned. It also locks a byte for each in a file that all test processes share,
and draws from a range that `pessimist local` does not use. That second part followed one `start_cluster` that timed out under four workers.
Its logs were lost, so a collision is the likely cause and not a proven one.

**Test.** None of its own. Every test that starts a cluster uses the function.
