# Pings carry no data, and an impaired leader yields

**Problem.** In 0.4.0 a ping's reply held the sites' heartbeats. With 15,000 sites on a saturated network, replies had up to 12,773 of them, 19 to 27% of the pings failed,
and a night without faults had 11 elections. Separately, testers found three leaders that sent Raft's heartbeats, but could finish no round.

## Heartbeats

| Option | Result |
|---|---|
| Truncate each field | Done in 0.3.0. Two later fields escaped it, and 500 bytes a site are too many for one reply |
| A ping timeout of 10 s and a hedge delay of 15 s | Measured on 0.4.0: no election, and 1.1 instead of 1.8 times the required copies. Rejected, since it delays every failover |
| **Pages in their own requests, with an idle timeout** | Chosen. The cursor advances with each page, and a site has one entry, so a backlog never exceeds the fleet |

A cursor names the process that issued it. A heartbeat's age counts back from the start of the request, so a slow transfer never makes it seem newer.

A ping that times out is ignored if the peer delivered another reply in the second half of that timeout. A paused or disconnected peer delivers none, so its failover is no slower.

Not changed: a copy is still hedged after a fixed delay, whatever its progress. Nothing here was measured with 15,000 sites.

A late ping is not cancelled, and pings have their own connections. A handshake takes three round trips, so a ping that closed its connection after 1 s never succeeded at 0.4 s.

## Appends on a slow link

A replica was 100 rounds behind, on 1 Mbit/s with a queue of 20 packets. One run each:

| Option | Result after 90 s |
|---|---|
| A timeout of 5 s, plus the size at 1 Mbit/s | No entry applied. I had assumed the nominal rate, but one plain TCP flow got only 9 kB/s there |
| And a timeout only without acknowledged bytes | No entry applied, with 2.3 MB on the link |
| **And a batch that takes about 1 s longer than a small append** | Caught up after 81 s |

The first two stay for a single large entry, which cannot be split.

## Leadership

The leader steps down, since only it can do so without disturbing a working cluster. Its pings use its own connections, so their replies tell it who cannot connect to it.

A full disk or a failing archive can affect all replicas at once. The successor must then answer pings and report no such problem, so that equal replicas hold no elections.
For the archive, the leader first has 10 s to suspend it.

`availability --fault leader` applies each fault for 35 s, with an archive and four agents. These are the longest times without a new version, in seconds, with three and five replicas (one run each, at `dc2c047e`):

| Fault of the leader | Both ports | API port | Raft port |
|---|---|---|---|
| Inbound connections | 7.2, 7.3 | 1.5, 1.4 | 7.7, 7.1 |
| Outbound connections | 3.0, 2.9 | 9.6, 9.2 | 17.4, 17.3 |

A full disk cost 1.5 and 1.3, a stalled one 6.3 and 6.2, a failing one 1.4 and 4.3, a failing archive 5.3 and 6.1, and a failing check 1.5 and 1.4. The node was not ready under each fault of its Raft port or its disk.

Rejected without a trial: stepping down after any repeated failure of the driver. One task's permanent failure would then cancel the other tasks' merges in each term.
