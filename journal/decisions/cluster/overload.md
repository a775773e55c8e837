# Overload: admission by a window, and one connection for each site

## Problem

On separate machines, 30,000 sites merged 81% as many uploads a second as 15,000, with two elections. A node admitted downloads by its core count and uploads by its memory,
so thousands of transfers filled the network's queues. Copies, Raft and pings waited in those queues too. Above 20,000 sites a client sent no pings, and left a busy node after 12 s.
With 15,000 it needed 9 s to leave a paused one. A node without descriptors refused everyone, its peers included.

## Design

**A window of transfers** (`api/transfer_window.rs`). A download, or an upload without a base, waits for a slot before its bytes are sent. The window has 64 to 4,096 slots.
It follows the time that an upload needs for its copy and commit, which no site's own link affects: the target is the least such time plus 250 ms, or twice that time.
While sites only download, a queueing delay of 100 ms in the pings to every peer shrinks it. If training takes under 2 s, a download's slot lasts until the site's upload (`api/site_slots.rs`).

**Pings on the open connection** (`client/multiplexing.rs`). From 1,000 sites, a request pings after 0.1 ms of silence for each site, and any reply on the connection counts as an answer.
Only an unanswered ping starts [the comparison with another node](client-failover.md). The site then closes every other connection, and returns only after its old node has answered a ping.

**Turns** (`api/site_turns.rs`). When sites hold 88% of the descriptors, a new connection ends the oldest one, whose site pauses for 2 to 4 s. Handshakes have the next 7%, and the rest is for files and peers.

**Slow nodes** (`maintenance/load.rs`). A node whose queue is four times the others' for 1.5 s sends its waiting sites away. A process that is stopped for half of the time, beside a majority that runs,
also passes the leadership and gets no copies.

| Other option | Verdict |
|---|---|
| A rate that follows the pings | Not built. Downloads alone sustain several times the rate of whole cycles, and the uploads follow only after the training |
| A request for admission before every upload (`ec66c36d`) | Replaced. Once a patch had 5 kB, the request cost as many packets as it held back |
| Holding a download's slot until the upload, always | A training of a minute would admit 256 sites a second. The node now measures whether cycles are short |
| HTTP/2 for small fleets too | Unchanged: on a slow link a heartbeat would wait behind the upload |
| A shorter election timeout for large fleets | Not tried. The sites need about as long to leave a paused leader as the replicas to replace it |

## Measurements

Each row is one run. The builds include other changes of the same day, so no row is the gain of one mechanism.

A program between four network namespaces gave each replica 15 MB/s for both directions together, a queue of 100 ms, 40 ms and 0.5% loss. 4,000 sites ran four rounds on a machine with a load of 40 to 110.

| Build | Merged a second | Merged in a version | Further connections | Peak descriptors |
|---|---|---|---|---|
| `23ac4c06` | 109 | 74% | not counted | 1,682 |
| The window, and shedding at twice the others' wait | 107 | 75% | 7,100 | 2,031 |
| Shedding at four times for 1.5 s; also copies as patches and the new seal | 147 | 96% | 950 | 1,636 |

That link is the limit with and without the window, so the window gains no throughput there. It settled at 40 to 140 slots.

Two more runs had the final design, at a load of about 190. Every receipt had its outcome, and only the faults changed the leader.

| Case | Rounds, s |
|---|---|
| 3,000 sites, 25 MB/s and 1,650 descriptors a replica, so two replicas need turns. The leader is paused in round 5, and its successor stopped for 90% of the time in round 9, each for 15 s | 14.5, 8.6, 9.5, 6.9, **15.2**, 15.3, 12.4, 12.7, **22.3**, 8.8 |
| 2,000 sites; two replicas have 20 MB/s and one has 4 | 23.5, 10.2, 7.7, 9.3, 11.7, 18.7, 11.7; at least 96% merged |

| Separate machines | `23ac4c06` | `ec66c36d` |
|---|---|---|
| 15,000 sites: merged a second | 1,029 | 2,036 |
| 40,000 sites: merged a second | not run | 862, with no election |
| 15,000 sites: seconds that a paused leader, a killed leader and a slow follower add to their round | 9 for the first, with 0.4.0 | 7, 7 and 3 |

[The table of the night](../../measurements/where-the-time-goes.md) has the later builds.

## Failures and wrong guesses

- **Shedding by one comparison** moved thousands of sites between equal nodes, since the waits vary widely within a round.
- **Ending a turn by the new descriptor's number** looked exact, since POSIX assigns the lowest free one. But the next connection took the freed low number without ending a turn,
  so all three replicas crept to their limit and refused everyone. Turns now follow the count.
- **A retry sent whole files.** A request that had waited 10 s for its slot lost its patch. I took that for the cause of the 862 uploads a second, but the patches' bases had also been swept.
- **A stalled process cannot measure itself in its runtime.** Stopped for 90% of the time, it needed 3 s for each check and 12 s to pass the leadership. The check now has its own thread.
- **Sites avoided a replica that had returned** when a second one failed, so one node had 12,500 of 15,000. A failover now forgets old failures, [unless it continues a series](../../bugs/fixed/cluster/bug-unready-shards-trap-sites.md).

## What stands in the way

- **A fault costs the patches' bases.** The sites of the failed node send and copy whole files once, and the sites whose second holder it was need whole copies. With 15,000 sites that is
  about 1 GB at two interfaces of 75 MB/s (computed), or 7 s. Detection takes 2.6 to 5.6 s (computed), depending on whether a long poll was open.
- **Polls are not admitted.** A site that waits for its slot still polls, so they are a larger share of the packets in a long round.
- **A replica with a slow link still receives copies.** Only a stalled process, a slow disk or a hedged copy moves those. In the last run above it shed sites, but its link stayed full while the others were mostly below half,
  and its sites returned within a minute. Its backlog should also move the copies, and delay that return.
