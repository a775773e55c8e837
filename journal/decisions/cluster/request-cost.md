# What a request costs a replica with 15,000 sites

## Problem

A round took 15.8 s against a limit of 2.2, and an upload cost the replicas 18 ms of CPU. [The table](../../measurements/where-the-time-goes.md) shows
overhead and queues, not arithmetic.

## Changes

- **[Segments](upload-segments.md)** for small uploads.
- **mimalloc for a node's blocks of at most 32 kB.** With mimalloc in every command, `check-log` under a limit of 350 MB of address space refused a log that had fitted
  (`test_values_with_their_own_timestamps_fit_or_are_refused`). So only a node enables it.
- **80 small uploads in validation and replication**, instead of 40. With 320, and four times the connections between nodes, the rounds were no shorter
  (2.8 to 4.1 s against 2.8 to 3.5 s, one run each). On a slow link between replicas, that queue would also outlast the hedge delay.
- **A poll waits at least 0.2 ms for each site**, up to a quarter of the liveness timeout. Polls of 20 s would need another way to notice a dead site.
- **Connections stay open** after a ping, and after an upload while a third of the descriptors is free. Before, both closed above 2,000 sites.
- **A model that is in use is served without the site's first round**, whose record lists the missing sites.
- **A node refuses new API connections at 95% of its descriptors.** With a paused leader and earlier pings, connections had used all 20,000, and blob writes had failed.

## Each change's gain

The changes on top of `e6e0d26`, with 15,000 sites, 9 rounds and seed 1; the design was tuned on seed 0. The old and new builds alternated on one machine,
with the other runs between them. The round is the median of rounds 5 to 9, since earlier ones wait for the first cycles of slow sites.
Every receipt had its outcome and `audit` passed in every run. The refusal of connections came later, and the first new run still closed connections after pings.

| Build | Round, s | CPU an upload, ms | Acknowledgement p99, s | Merged |
|---|---|---|---|---|
| Old, three runs | 14.0, 15.6, 20.1 | 19.0, 19.6, 21.9 | 21.8, 16.3, 19.0 | 82, 86, 93% |
| New, three runs | 3.6, 4.5, 4.6 | 5.6, 6.8, 6.6 | 2.0, 2.7, 2.9 | 94, 96, 97% |
| Without segments | **11.4** | **14.0** | 17.0 | 79% |
| Without mimalloc, in the generators too | **10.7** | **10.7** | 6.4 | 100% |
| Without longer polls | 4.8 | **7.7** | 2.6 | 98% |
| Without open connections | 4.6 | 7.0 | 2.6 | 95% |
| With 40 uploads at a time | 4.2 | 6.8 | 2.8 | **90%** |
| With the first round decoded for each download | 4.3 | 6.5 | 2.2 | 97% |

Each of the last six rows is one run. Segments and mimalloc make nearly all of the gain. Open connections gain nothing measurable here, since a limit of
20,000 descriptors closes them again. The last row shows nothing because few sites missed round 1; with 25,000 missing sites a download now takes as long as with 25.
The leader's peak memory rose from 1,050 to 1,300 MB, mostly with mimalloc.

## Wrong guesses

- **The listen backlog delays the first round.** It never overflowed. The generators spent their time on finding free ports, until each got its own loopback address.
- **Earlier pings would shorten a paused leader's rounds.** With 3 s instead of 6, the slowest round took 21 s instead of 25 while pings closed their connections.
  With open ones it took 41 s instead of 11, since the descriptors ran out. The delay stays at 6 s.

## After 0.4.0

On an idle machine with 32 cores, 0.4.0 took 4.8 ms of the replicas' CPU time an upload, and `23ac4c06` 4.5 (15,000 sites, 8 rounds, one run each). So the budgets that were added
between them cost nothing measurable. The generators were busy for 85 to 90% of their 8 cores, so the client limits the loopback night as much as the replicas do.

A profile by call tree of `23ac4c06` with 4,500 sites divided the replicas' time as follows. About 9,000 uploads caused 123,000 context switches and 190,000 page faults, the generators' included.

| Scoring | Handlers | Of those, ledger reads | HTTP/2, TLS and TCP | Raft's files and apply | Raft's thread | Copies' and scores' HTTP | Validation and ingest |
|---|---|---|---|---|---|---|---|
| 19% | 22% | 9% | 10% | 9% | 8% | 7% | 5% |

Across these, 7% were one instruction of `malloc`, which reads a free block that is in no cache. The work is limited by memory: each request visits a connection that was last used a second ago.

| Change | Gain by itself |
|---|---|
| [Applied writes stay in memory](raft-storage.md#applied-writes-stay-in-memory-until-a-checkpoint) | 90 to 29 µs a site on each node's applying thread; 6.7 to 3.7% of the profile with the checkpoints |
| A late upload decodes only the first fields of its round. Every node decoded the list of missing sites for each, which is quadratic | 4.1% of one profile with 4,500 sites; it grows with the square of the late ones |
| Each thread reads the common part of the polls once for each state of the ledger, and signs an equal statement once | About 2% of the profile |
| Heartbeats travel in zstd pages of 1 MB instead of 256 JSON objects, and replicas do not parse them | A shard's 8,300 heartbeats need 5 round trips instead of 33 (computed) |
| Each thread reuses its last freed blocks (`block_cache.rs`) | Replicas 7.2 to 6.6 ms, generators 3.3 to 2.6 ms; **no gain for the replicas of the idle machine** (4.5 and 4.6 ms) |
| Vector instructions and reused zstd contexts in the tensor patch | Creating one takes 73 µs instead of 200, and applying one 19 instead of 52 |
| The middleware is called directly, and not through two of axum's layers; periodic scans of the pending uploads leave the async workers | Not measured |
| The generator pads its headers as an agent does, and does not rebuild them | 4.8% of the generator's profile; no gain of the product |

The first figures of the block cache are from simultaneous runs of 2,400 sites with huge pages, on the same cores of an overloaded machine, where caches are colder than usual.

**Huge pages for mimalloc (`bb8ae125`) were removed again.** They saved 3 to 6% of the replicas' time and 7 to 12% of the generators' in two such pairs of runs. But with 2,000 sites
the replicas took 470 to 730 MB instead of 270 to 430. Each blocking thread keeps about 3 MB resident, and an overloaded node has over a hundred. On the idle machine, huge pages,
the block cache and mimalloc for blocks of up to 256 kB together gave 4.0 ms instead of 4.5, and 1,530 MB instead of 1,250.

### Fewer requests

On a network that is limited by packets, a request costs three to five packets (computed), of the 111 that a night took for each upload. Neither change was measured by itself.

- **A large fleet's request for the next model waits for up to 30 s**, for as long as the site's polls go to the same node. After 2.5 s it had ended with `not_found`, so
  every site that waited longer for the round's end made a second request.
- **The liveness timeout grows with the fleet above 25,000 sites**, so repeated polls stay at 5,000 a second. They were 8,000 with 40,000 sites and 10,000 with 50,000.
  In return, such a fleet notices a dead site after 16 to 20 s instead of 10, and a waiting site notices a paused node 3 to 5 s later.

### What stands in the way

- **The profile is flat and limited by memory.** Outside scoring, the largest part is HTTP/2 with TLS and TCP, a tenth.
- **A request with a body leaves the client in two writes, and an upload in three** (`strace`). h2 gives a new stream its capacity only when it sends the headers, and reqwest offers
  no place to join the writes. A client on hyper itself would save a packet and a wake-up at each end.
- **The poll that announces a round repeats itself**: it has the manifest, the same manifest inside a decision record, and the node's certificates.

Not built:

- **Longer polls below 25,000 sites.** The poll is also how a waiting site notices a paused node.
- **Forwarding a health only when it changes.** A site that alternates between two nodes could leave a replica with the wrong one, and compression saves nearly as much.
- **Compressed Raft entries.** With six shards the leader sends 1.1 kB an upload (computed), far less than the scores that it receives.
- **Link-time optimization**, which was not measured.
