# When a client gives up on a replica

## Problem

A replica that is paused or cut off sends no reset, so a client learns of it only from silence. A healthy transfer is
silent too: the kernel takes up to several megabytes into its send buffer, and a 1 Mbit/s link needs 8 s for each.
A call such as `nodes add` is silent for as long as the new replica needs to catch up. The slowest round, including one
in which a replica fails, is one of the measures of the job, so the wait must be a few seconds at most.

## Options

The first three were rejected by reasoning, and were not built.

| Option | Paused replica | 1 MB at 1 Mbit/s |
|---|---|---|
| Fixed timeout per request | costs the timeout | needs over 8 s, and 160 s at 20 MB |
| Timeout on silence of the socket | costs the timeout | fails while the send buffer drains, unless over 8 s |
| Progress from `TCP_INFO` | quick | works, but through a proxy it measures the proxy, and it cannot tell a long call from a paused node |
| **Compare pings** | 1.5 s | sent once |

After 1 s of silence the client pings the node on a second connection. If no answer has come 0.5 s later it pings two
others, and gives up only when one of them has answered five pings in a row. A slow link delays all pings alike, and a
busy node still answers its own. If no node answers, a failover gains nothing, so the client keeps waiting for 30 s.

The 0.5 s doubles for each node that failed in the last minute. This is a precaution against overload, in which clients
would abandon half-sent uploads in turn; its gain was not measured.

## Measurements

`python tests/operations/measure_agent.py target/debug/pessimist`, on loopback, on a 32-core machine with a load
average of 90. Twelve operators each run one command, and each prefers a replica by rendezvous hashing.

| Follower | Seconds per command |
|---|---|
| paused (SIGSTOP) | 0.06 to 0.07 for the seven that prefer another replica, 1.53 to 1.54 for the five that prefer it |
| killed | 0.05 to 0.07 for all |

`test_upload_over_a_1_mbit_link_is_sent_once` sends an upload of over 1 MB through a throttled proxy and counts the
bytes. `slow_reply_of_a_live_node_is_not_abandoned` covers a call that is silent for 4 s.

## A paused replica behind a saturated link

On separate one-core virtual machines, a site with a link of 1 Mbit/s and 50 ms of added delay sent 1.4 MB uploads. They
took 12 s and were never abandoned while the replica was healthy.

The first rule (commit 1e09ad5) gave up once another node had answered one ping and twice that ping's time had passed.
I expected a few seconds. But a paused process's kernel keeps accepting the upload, the link's queue stays full, and the
ping's handshake waits in it three times. The upload was abandoned after 29.5 s of silence. Counting pings adapts as the
queue drains. It is also safer: on an open connection the old rule allowed three round trips, no more than the suspect
node needs for a new connection.

| Rule | Seconds from the pause to the acknowledgement by another replica, of which 12 are the new transfer |
|---|---|
| one ping and twice its time | about 42 (one observation; paused as the upload began) |
| five pings | 20.2, 14.4, 13.6 (paused 4 s into the upload) |

The pauses came at different moments, so the rows are not a controlled comparison.

## What is left

- A long poll is expected to be silent, so an agent notices a paused replica up to 2.5 s later than a plain call does.
- A replica that is cut off from its peers but not from the site answers pings. The client then waits for its
  `unavailable` reply.
- The part of an upload that one node has received is of no use to another, so a failover restarts the transfer. The
  client first asks whether the upload was acknowledged, so a lost reply costs no second transfer.
