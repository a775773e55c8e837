# The fault test's sampler missed pending uploads under load

**Symptoms.** `test_promises_hold_under_faults[large_upload]` failed in one of four CI runs, at a load average of about 130:
`count_upload_copies: expected 30 pending uploads within 60 s, but got TimeoutError()`.

**Cause.** A race in the scenario, not a stall of the cluster: in those 60 s it published 29 versions and answered 426 upload
requests with 200. A sample counts only if its upload is pending before and after its files are read, and most are pending for
about 1 s. The scenario read three uploads in turn, between two listings of three sequential requests each. All clients share
one event loop, which was up to 1.7 s late, so most samples were resolved before their confirmation. The run counted 49 of 60
uploads, each with a majority of copies.

**Fix.** Every pending upload is read concurrently, and confirmed by one request of its own. The condition, the timeout, the
load and the seed are unchanged. Each pass needs 30 new uploads, so a surplus of the first does not shorten the second.

**Test.** The same campaign. Six ran at the same time on da47865, at a load average of 80 to 150. All passed, so the
timeout itself was not reproduced. Seconds from the fault to the last sample:

| Sampler | Pinned to one core | Not pinned |
|---|---|---|
| Sequential | 67, 69 (about 50 in the second pass) | 33 |
| Concurrent | 14, 25 | 19 |

**Cost.** The samples come from fewer rounds, and the minority is down for less time: about 1 s in the fastest run.
Sampling still depends on the clients' latency, with a larger margin.
