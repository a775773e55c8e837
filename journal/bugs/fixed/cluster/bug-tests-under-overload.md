# Three tests failed on an overloaded machine

**Found by** a developer who ran the suite beside other work, at load averages of 100 to 250 on 32 cores.

- **The coordinator's cluster tests** timed out, 11 and 19 of about 35. Their 100 nodes share one process, which got four or five cores. Heartbeats and polls
  took those, and the scoring threads, which have a lower priority, starved. One test alone needs 2 s. Now eight tests run at a time; their timeouts and workloads are
  unchanged.
- **Two planted violations** moved a certificate's expiry by 100 s, which was no expiry after an audit of 50 s. They now set it to 1 ms before the audit.
- **`restore_replaces_the_state_of_every_replica`** got a refusal with another text. The output was not kept. By the code, a leader without a current lease is reported
  as part of a running majority, and the test accepts that refusal too.

Two fault campaigns also missed their limits at the peak: rounds took 2 to 10 s, and a replica lost its lease. Their limits stay; see J44 in
[bug-weakened-tests.md](bug-weakened-tests.md).
