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

After 1 s of silence (since admission.md: 0.4 s for a young request, and longer in a large fleet) the client pings the node on a second connection. If no answer has come 0.5 s later it pings two
others, and gives up only when one of them has answered five pings in a row. A slow link delays all pings alike, and a
busy node still answers its own. If no node answers, a failover gains nothing, so the client keeps waiting for 30 s.

A fleet of 1,000 sites or more [first pings on its open connection](overload.md).

The 0.5 s doubles for each node beyond a minority that stalled in the last minute.
This is a precaution against overload, in which clients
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

## Stalled tunnels and returning replicas

A ping uses another connection, so it says nothing about the request's own. Behind a proxy whose open tunnels discarded
data, an agent was silent for 603 s. A site makes no long call, so its requests now time out after 18 s of silence, and
the client then drops all pooled connections. In `test_stalled_tunnels_are_replaced_during_a_run`, the next upload was
acknowledged 18.3 s after the last one before the stall.

I first planned to watch an upload through `GET .../transfer`, but that call ends the running request. So an upload gets
the same timeout, resumes on the same node while its offset grows, and after its last byte gets the time that 1 Mbit/s
needs for the whole body. A stall of only that tunnel, at that moment, is noticed after 18 s plus 8 s per MB.

After a power loss of all replicas, 3 of 120 agents had been silent for 29 s. The likely cause: if the other nodes
were down at the first ping, the client waited for 30 s without pinging again. It now repeats the pings every second.
This was tested with mock nodes, not on separate machines.

## A restart beside a paused minority

Each trial pauses the largest minority of three or five replicas, restarts another replica's process 0 to 5 s later, and
takes the longest gap between versions in the next 12 s. There were four agents, development builds, and a load of 30 to 70.

| Build | Trials | Above 5 s | Longest, s |
|---|---|---|---|
| Any failure doubles the 0.5 s | 16 | 3 | 7.7 |
| Only stalls beyond a minority do, and the pings demote a second silent node | 64 | 4 | 8.5 |
| The same, and a failed copy is repeated while another is overdue | 48 | 0 | 2.7 |

Blaming the client alone was a wrong guess. In the logged 8.5 s, the leader's copy of a model had failed on the restarting
replica, which was ready again 0.7 s later. The leader waited for the connection timeout of the two paused ones instead.
The gaps are too rare for these counts to separate the builds, so each mechanism has a deterministic test.

Failing as soon as only unreachable nodes remain was not built: on a saturated link, a transfer succeeds while pings fail.

## A proxy's refusals

A refused login was repeated 60 times in 20 s. It is now 1 in 20 s and 2 in 95 s. hyper-util discards a refused
CONNECT's status and headers, so the client repeats it as a plain request, without the password after a 407. That
separates 403 from 502, and a wrong password from a proxy that offers only NTLM.

## What is left

- A long poll is expected to be silent, so an agent notices a paused replica up to 2.5 s later than a plain call does.
- A replica that is cut off from its peers but not from the site answers pings. The client then waits for its
  `unavailable` reply.
- The part of an upload that one node has received is of no use to another, so a failover restarts the transfer. The
  client first asks whether the upload was acknowledged, so a lost reply costs no second transfer.
