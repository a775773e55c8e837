# A burst of uploads took 1.5 GB beside a dead replica (K36)

Found by a tester of release 0.2.0, on separate machines.

**Symptom.** With one replica down, 120 uploads of 20 MB took 1.5 GB on the others, against a target of 1 GB.

**Reproduction.** Each release's own example `load` sent 120 such uploads at once in each round, over loopback. A follower failed during round 2.
These are the largest peaks of a replica in MB, from one run each:

| Build | Cores | Failure | Round 1 | Last round |
|---|---|---|---|---|
| 0.2.0 | 8 | SIGSTOP | 1,477 | 1,572 |
| 0.2.0, two scoring threads | 8 | none | 717 | |
| 5eeb8f6 | 8 | SIGSTOP | 380 | 479 |
| 5eeb8f6 | 8 | SIGKILL | 408 | 420 |
| 5eeb8f6 | 32 | SIGKILL | | 415 |

**Cause.** Not the dead replica: 0.2.0 reached the peak with all three running, and it grew with the number of scoring threads.

**Fix.** Already fixed. The budget for scoring is now 120 MiB instead of 200, that for ingestion 80 instead of 160, and the scoring itself has
changed. Their shares of the gain were not separated.

**Test.** None in CI, since a burst writes 4.8 GB. `benchmarks/coordinator/burst.py` prints the peaks.
