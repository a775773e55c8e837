# Shards

## Question for separate machines

Do 50,000 sites on three replicas and six shards take at most 8 s a round at 40 ms and 1% loss, also with faults at the peak? Does doubling the shards give
1.7 times the throughput? The nodes alone need 72 cores, and a node cannot hold the connections of more than 10,000 sites, so no machine with 32 cores can answer this.

## Design

A shard is a worker with `shard = true`, which it reports in its pings. A poll lists the shards that are not silent, and a site ranks them before the replicas by rendezvous hashing.
Any node still serves any site, so ownership needs no handover, no epoch and no check in the ledger. A shard copies to shards, and fetches no other node's heartbeats.

| Option | Verdict |
|---|---|
| Every worker's copy counts once there are 2f+1 workers | No new key, but it would end the promise that rounds continue without all workers |
| A role in the Raft membership | The ledger already counts a worker's copy, so only placement needs to know |
| Ranges of site numbers, and a ledger of bitmaps | Not built. Every shard still applies every entry, which was 10% of its CPU time with six shards |

## Setup

Nine virtual machines with 8 cores for the nodes, and six for 18 generators, with 40 ms and 1% loss between those groups and 2 ms within them. The sites are those of
[the city benchmark](../../measurements/where-the-time-goes.md). A process could open 20,000 files. The host and the interrupts took 15 to 45% of the cores' time, and processors differed between runs.
Each row is one run. Every receipt had its outcome and `audit` passed in all of them.

**The machines' network limits the unchanged product.** A tunnel in user space carried 105 MB/s with the listener's segments of 1,200 bytes, and dropped up to a fifth of a shard's packets.
A site's cycle has about 240 packets in round 1 and 145 later (computed), so a round needs at least 25 and 15 s there.
"Large segments" therefore disables `TCP_MAXSEG` in the nodes. Packets then have up to 60 kB, which also makes 1% loss far milder than on a real link.

## Results with 50,000 sites

| Build | Segments | Shards | Rounds, s | Merged | Nodes' CPU an upload, ms |
|---|---|---|---|---|---|
| Batches, shards and patches | 1,200 B | 6 | first: 95 | 78% | 29 |
| And HTTP/2 and paced downloads (at 200 a core and second) | 1,200 B | 6 | first: 84 | 97% | 23 |
| The same, at 500 | large | 6 | 11.2 to 15.5 | 99.9% | 6.9 |
| Final | **1,200 B** | 6 | **first: 64**; the second had 91% after 35 s | 92% | 15 |
| Final, rounds 2 to 7, seed 3 | large | 5 | 6.6 to 8.8, **p50 7.3** | 72 to 87% | 6.4 with faults |
| Final, rounds 3 to 9, seed 4, on a slower leader | large | 6 | 7.9 to 11.0, **p50 9.6** | 84 to 94% | 5.5 |
| Final, rounds 2 to 7, seed 3 | large | 3 | 8.0 to 12.4, p50 10.4 | 68 to 90% | 5.8 |

"Final" adds four changes, which were not measured singly: no pings above 20,000 sites, polls of up to 5 s, a cache of rows for each thread, and no cooperative budget in the leader's wait for scores.
The last was quadratic, since each pass over 50,000 finished tasks returned only 128. The wait from the quorum to the seal fell from about 4.3 to 0.8 s, and with it the share merged.

Six shards merged 4,600 uploads a second and three merged 3,800, **a factor of 1.2**. The three were at their limit of descriptors, so the replicas took some of their sites.
From the seal to the publication, the leader alone needs 3 to 4.7 s, which no shard shortens.

| Fault for 15 s at half the quorum; 5 shards; usual round 7.3 s | That round and the next two, s |
|---|---|
| A shard paused | 8.6, 7.9, 14.2 |
| A shard killed | 15.3, 9.7, 7.5 |
| A shard stopped for 90% of the time | 12.6, **17.6**, 17.6 |
| The leader paused | 12.4, 13.1, 9.5 |
| 39% of the sites paused, and the leader and then its successor killed | 32.1, 19.6, 9.5 |
| With usual rounds of 9.6 s: a sixth shard joins, within 1 s | 21.2, 11.0, 9.8 |
| The same run: a shard leaves, which takes 24 s | 10.8, 12.5, 9.2 |

The second kill was a mistake of the benchmark. The slowest 1% of that night's uploads took 36 s.

## Wrong guesses

- **Descriptors caused the first collapse.** With one connection for each site it stayed, and a shard still accepted 151,000 connections. They came from pings and failovers after lost packets.
- **A fixed pace suffices.** It protects the cores, but knows nothing of the network.
- **HTTP/2 for all fleets.** Not built: on a slow link, a heartbeat would queue behind the upload.

## What stands in the way

1. **A saturated network takes 2.6 times its limit.** The pace of downloads should follow the peers' round trips. A copy should travel as the site's patch, which would halve a shard's packets.
2. **The leader's serial part** is 40 to 50% of a round.
3. **A site that moves leaves its connection open for 90 s**, so shards reach 19,000 descriptors with 8,300 sites.
4. **The grace of 15% ends before the paced uploads do**, so a round merges fewer than 95%.

## Work that no shard relieves

[The cost of requests](request-cost.md#after-040) has the changes and their gains. Before them, these grew with the whole fleet on each node:

| Work | With 50,000 sites, before | Now |
|---|---|---|
| Every node applies every upload, on one thread | 4.5 s a round, of which 1 s from the seal to the publication | 1.4 s, and 0.4 to 0.6 s |
| Every node decodes a closed round's missing sites for each late upload | Quadratic | Skipped |
| Each replica fetches each shard's heartbeats | 33 round trips after an opening | 5 |
| Each poll reads a version's [list from the file again](raft-storage.md#no-lookup-visits-another-tables-page) | 1 MB or more (computed) | Skipped |
| Repeated polls | 10,000 a second | 5,000 |
| Every node scans the pending uploads every 5 s | On an async worker | On a blocking thread |
