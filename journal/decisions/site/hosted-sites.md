# Many sites in one process

## Problem

An owner's server has many buildings, and `local` should run 2,000 within 10 minutes and 32 GB on 32 cores. With a process each,
100 buildings peaked at 6.6 GB, which is 130 GB for 2,000: all import at the same time. Heaptrack showed that a building with
58,608 transitions peaks at 103 MB of heap and 232 MB resident, but keeps only 23 MB between rounds.

## Options

| Option | Result |
|---|---|
| All agents on one runtime | Not built. An agent reads small files synchronously, so one blocked disk would stop every heartbeat |
| **A sleeping thread for each agent, and shared permits for imports, training and derivations** | Chosen. A panic or a blocked call affects one site |
| One host for all sites of `local` | Not measured at scale. `malloc_trim` follows each import, and would walk the whole heap under the only arena's lock |
| **One host per core, with two permits each** | Chosen above 128 sites. Below, each site can still be killed alone |

- A job that stays blocked for 2 to 4 s returns its permit. Otherwise a few logs on a dead network share would stop all training.
- An agent reports a hang if its jobs use no CPU time. That is now measured per site, and a wait for a permit counts as work.
- 60 idle sites used 0.3 cores with the dev profile. Each woke ten times a second to compare its health, and parsed its
  credentials every second. Both now happen only after a change. The gain was not measured.

## Measurement

`python -m benchmarks.hosted_sites FLEET` on `generate --form buildings --sites 2000`, with a release build on 32 idle AMD EPYC
cores. It is one run, which a timeout ended after 800 s, between the rounds 20 and 29.

| | Result | Target |
|---|---|---|
| Used memory of the whole machine, sampled each minute | 26.1 GB, flat from the tenth minute | 32 GB |
| First round | 395 s, with 1,961 sites | |
| Rounds 2, 3, 10 and 20 | All 2,000 sites; 13 to 18 s a round after the third | |
| 30 rounds, extrapolated, without the derivations | About 900 s | 600 s: **missed** |

The cores were 95% busy, so scheduling has little more to give. A building costs about 6 CPU seconds in the first round and
0.25 in each later one, and the target allows 9.6 in all. In a profile of eight buildings, the training threads spent most of their
time in the networks' kernels. The first round's step counts are the next thing to scale with the log's size.
