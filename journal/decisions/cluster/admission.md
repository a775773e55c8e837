# 10,000 sites: admission control and connections

## Problem

1,806 of 3,000 simultaneous audits failed. Each opened 16 connections, and the nodes inflated upload lists on their async workers.
Every site reads every list, so the work is quadratic: 10,000 sites read about 17 GB of JSON for each version. It can only be queued.
Proofs of single entries would be cheap, but cannot show that a list has no second entry for a site.

## Changes

The first four were measured only together.

| Change | Evidence |
|---|---|
| Large reads queue on half the cores, with 32 MB of unsent replies; after 10 s the reply is `busy`, which clients repeat without limit | On loopback, 417 of 996 audits had failed at the generator's limit of 20,000 descriptors. Now 0 of 2,994 |
| An audit uses one connection in a large fleet, and gets the lists compressed as stored | |
| At most 1,024 uploads in progress on a node | |
| Connection buffers shrink from 64 to 8 kB as the fleet grows | |
| P-256 keys, and no P-384 key exchange | Both libraries default to P-384. It took 55% of the nodes' CPU at 3,000 sites, and 7% with new keys alone |
| A client's ping delay grows with the fleet | Delays caused pings, and their handshakes more delays: 11,279 connections for 3,000 sites |
| Pings between nodes carry only new heartbeats, and the planner's scan is throttled and blocks no poll | Found by reading; not measured alone |
| Above 2,000 sites, a connection closes after an upload or ping ([since replaced](request-cost.md)) | The first leader peaked at 715 instead of 756 MB |

Putting X25519 first in the list was a wrong guess: the rustls server ranks the groups itself, and still chose P-384.

## Results on separate machines

`benchmarks.scaling.fleet --site-count 1000 --replay-factor 9 --scale 0.1 --audit`, at 40 ms and 1% loss, with three replicas of 8 cores.
In runs 2 and 3 the leader was cut off and lost power in mid-run, and returned after 50 s. No reconnect, download or audit failed; in run 3
the output of three of 15 site machines and of the surviving replicas was lost, so their peak with the last change is unknown.

| Run | Rounds | Round p50, max, s | All audits, s | False elections | Highest peak, MB |
|---|---|---|---|---|---|
| 1, `7762070`, leader paused | 6 | 20, 23 | 42 | 1 (see leader-failover.md) | 931 |
| 2, `07de6be` | 10 | 17, 31 | 70 | 0 | 1,013 |
| 3, closing upload connections | 10 | 19, 53 | 50 | 0 | unknown |

The 53 s round followed the failure, and was not investigated. Uploads wait seconds for a buffer while others store their copies, at about
800 files a second on each node. The cause is probably the two fsyncs of each file, which a log with group commit would share.

Workers shorten the round. One run each, with 50 real agents, except that 3 nodes at 10,000 sites is run 2.

| p50 with 3, 6 and 12 nodes, s | 1,000 sites | 10,000 sites |
|---|---|---|
| Seal to publication | 0.74, 0.51, 0.48 | 1.50, 1.01, 1.10 |
| Its maximum | 0.97, 0.71, 0.52 | 2.24, 1.61, 1.37 |
| Round | 1.9, 1.3, 1.1 | 17, 8.1, 5.6 |
| Acknowledgement | 0.81, 0.28, 0.22 | 7.8, 3.6, 1.2 |
