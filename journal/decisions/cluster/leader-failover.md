# Leader failover and overload

## Problem

Killing the leader may cost a round at most 5 s, but an overloaded machine must not cause an election. openraft campaigns
after the lease (the maximum election timeout) plus a random election timeout, so one setting decides both.

All figures are from `cargo bench -p pessimist-consensus --bench failover` on a shared 32-core machine at a load average of 20
to 100, one run each. "Overloaded" pins the benchmark and 120 busy processes to the same 2 cores.

## Failover

| Option | Stop of the leader to the next commit, median (max) of 10 | Bootstrap |
|---|---|---|
| Timeouts only: heartbeat 100 ms, election 800 to 1,200 ms | 2.29 s (2.48 s) | 1.02 s |
| Also campaign at once when the leader's port is closed | 0.33 s (0.40 s) | 0.18 s |

Shorter timeouts were not tried: on the overloaded machine a single read barrier took up to 1.1 s. A closed port, however, is
no symptom of overload. After two missed heartbeats a follower probes the leader. If the connection is refused and a majority
is also without a leader, the one with the most recent log sends itself a leadership transfer, which bypasses the lease. Reads
use ReadIndex, so safety does not rest on the lease. A paused or partitioned leader still costs the timeouts.

## Forwarding proposals

The first transport used one pooled connection per call in flight. It was the faster one on an idle machine, and failed
under overload: 80 forwarded proposals opened 80 TLS connections to a thread with a sixtieth of a core, the calls timed out, and
each timeout emptied the pool and caused more handshakes. It is in commit 0c6c197.

| Option | 120 clients | 120 clients, overloaded |
|---|---|---|
| One connection per proposal | 24,900 commits/s | commits time out after 10 s, in 2 of 2 runs |
| At most 3 batches in flight, and a timeout closes only its own connection (measured together) | 20,900 commits/s | 234 commits/s, no election |

A round needs about 125 commits, so the idle rate is irrelevant. With 16 processes writing and fsyncing 20 MB files on the same
disk, the second option made 1,390 commits/s with no election.

## Slow links

A fault campaign published nothing for 60 s while its relays lagged by about a second. That was traced to the relays, but
reading openraft showed a real limit. A leader has one heartbeat in flight per follower, so its lease of 1.2 s lapses at a
round trip of 0.6 s, and above 1.2 s it accepts no write. A new connection needs three round trips within a call's timeout
of 2 s, and a timeout closes it.

| Option | Verdict |
|---|---|
| A lease of 5 s always, with our own failure detector | Not built: it changes every failover, and a leader that cannot receive would take 7 s to replace |
| Restart only the Raft instance on the open storage | Not built: the old instance's unflushed appends would look durable |
| Multiply all timeouts by 4 after three slow probes, through the usual restart of the node | Chosen: nothing changes on a fast network |

The restart keeps the node's fence, since its disk forgot nothing. A call of the old instance can still hold the database
open. That was a generic fault, which dropped the fence and would have blocked recovery with a minority down, so it is now
`Fault::InUse`. The test cuts off the leader and one more of five replicas, at round trips of 1.5 s.

## Figures of the first release

`cargo bench -p pessimist-consensus --bench failover` runs three replicas in one process, with TLS and fsync, and repeats
each event ten times. These are three runs on 8 cores of the [shared machine](../../../docs/performance.md), and one under overload.

| Event | Median | Slowest |
|---|---|---|
| The leader's process stops, until the next commit | 0.35 s | 0.42 s |
| One replica restarts, until it is ready | 0.21 s | 0.23 s |
| The leader's process stops, with 120 busy processes on the same 2 cores | 0.88 s | 1.2 s |
| One replica restarts, with the same overload | 1.5 s | 1.9 s |

For the overload, build the benchmark first, and then run:

```sh
for _ in $(seq 120); do taskset -c 0,1 timeout 150 sh -c 'while :; do :; done' & done
taskset -c 0,1 cargo bench -p pessimist-consensus --bench failover
```

A leader that was paused or cut off was replaced after the election timeout of 2 to 2.4 s.

`cargo bench -p pessimist-consensus --bench history` commits a year, 15,000 rounds of 120 uploads, to one replica on the
same machine. The times are from one run on 4 of its cores, with the files in the page cache, and without blobs.

| With a year of history | |
|---|---|
| Ledger file | 603 MB |
| Memory | 71 to 73 MB from round 3,000 to round 15,000 |
| Linearizable status read, p99 | 0.2 to 0.8 ms over the same rounds |
| Restart, after a crash or a shutdown | 0.95 s |
| Check of every manifest, upload list and upload record | 5.2 s |
| Export of `ledger.json` | 7.1 s |
| Backup of the ledger | 4.7 s |
| Snapshot to a new replica, until it votes | 5.7 s |

## A silent leader

The timeouts above made a silent death cost about 3 s. A TCP probe would tell a dead machine from a busy one, but not a paused process, so
it was not built. A follower now suspects the leader after 350 ms plus eight times the longest recent delay, of its own timer or of a
heartbeat. The election still needs an unanswered probe and a leaderless majority. A young request pings after 0.4 s instead of 1 s, its
stall also ends the long poll, and a replaced leader counts as unreachable at once. These were measured only together.

The cost is the excess of three rounds over the earlier median, from `benchmarks.scaling.fleet --nights pause:N` at 40 ms and 1% loss.

| Seconds | `85c7974` | `07de6be` | The paused round alone, `07de6be` |
|---|---|---|---|
| 120 sites, alternating | 2.7, 3.0, 3.2 | 0.7, 1.4, 2.3 | 0.6, 0.8, 1.0 |
| 1,000 sites | 4.0 (one run) | 2.1, 4.8, 5.5 | 0.7, 3.2, 2.4 |

The target of 1.5 s is missed at 1,000 sites. The two survivors store every copy, so the later rounds stay slower too.

I assumed that overload announces itself by smaller delays. During 10,000 simultaneous audits a leader stalled without warning, and was
replaced. The cause of the stall is unknown. The timeout now also grows with the fleet, and two further runs had no false election.
