# The bytes of an upload

## Problem

A building on a metered link should need at most 1 MB a night, which is 33 kB in each of 30 rounds. An upload had 44 to 54 kB, and a model 24 kB.
Later, [the night of 15,000 sites](../../measurements/where-the-time-goes.md) turned out to be bound by the replicas' interfaces, which carried 202 kB in 254 packets for each upload.

## What changes between rounds

Consecutive uploads of one building, and consecutive models:

| Part | Bytes | Change | Bytes after DEFLATE of the XOR, by byte plane |
|---|---|---|---|
| Behavior model, behavior critic, origin, evaluator, logged states | 26,300 | none | |
| Critic | 9,990 | 15 to 29% of its standard deviation | 8,400 to 8,800 |
| Visited states | 3,520 | drawn again | 2,950 |
| The model's two policies | 19,972 | small | 14,900 |

DEFLATE alone shrinks an upload by 16%, and a policy by 7%.

## Patches between a site and its node

A lossless patch against the previous file, in the transport only. The ledger, the hashes, the disks and the learner see whole files, so no promise depends on it.
A node without the base answers `not_found`, and the site sends the whole file. A model's patch reveals its base, so the base must be a version that every site may download.
A poll's reply is compressed.

`python3 -m benchmarks.scaling.city traffic`: one of four real agents, 30 rounds, seed 3, one run each on a busy machine. The bytes are those of TLS in both directions during the run.
They omit the headers of TCP and IP, the release's download, and the polls between runs.

| Build | Link | Night, s | Uploads; merged | kB | kB for each upload |
|---|---|---|---|---|---|
| `f2dfc6be` | fast | 45 | 23; 11 | 1,625 | 71 |
| Patches | fast | 45 | 27; 26 | **1,043** | 39 |
| `f2dfc6be` | 50 kbit/s | 47 | 1; 1 | 261 | |
| Patches | 50 kbit/s | 58 | 2; 2 | 336 | |

All 30 uploads would take about 1.15 MB. The rest is the learner's: the model has a second policy of 10 kB, and the visited states were F32.

## Where the replicas' bytes went

3,000 replayed sites on loopback with 1,200-byte segments, rounds 5 to 9, counted by the firewall with the headers of TCP and IP. One run each on a saturated machine, where a site polls 4.2 and 4.4 times for an upload.
Traffic between replicas counts at both ends. The later build also has [compressed heartbeats](request-cost.md), and a further request that admits each upload.

| For each upload: kB, packets | `23ac4c06` | `ec66c36d` | Estimated floor, kB |
|---|---|---|---|
| From the site: patch, polls, ACKs | 17.3, 33 | 12.7, 36 | 5.4 |
| To the site: model, polls, receipt, ACKs | 24.0, 44 | 17.3, 39 | 7.8 |
| Requests between replicas: the copy | 48.1, 41 | 7.1, 7 | 5.4 |
| Replies between replicas: scores, heartbeats, merge state | 12.1, 17 | 7.2, 9 | 3 |
| Raft | 1.0, 5 | 1.4, 7 | 0.5 |
| **At the interfaces** | **164, 202** | **61, 120** | **31** |

The copy was over half of all bytes. A poll costs about 1.0 kB from the site, 0.8 kB to it and four packets.

## Each change by itself

Mean bytes of 24 buildings' recorded uploads for rounds 5 to 10, and of the models of one run.

| Step | Upload | Its copy | Model | At the interfaces |
|---|---|---|---|---|
| Before | 11,119 | 44,008 | 15,355 | 114.5 kB |
| The patch as the copy | 11,119 | 11,119 | 15,355 | 48.7 kB |
| That, and the tensor format | 11,211 | 11,211 | 15,557 | 49.2 kB |
| That, and the grid instead | 7,570 | 7,570 | 10,448 | 33.2 kB |
| **All three** | **5,442** | **5,442** | **7,755** | **24.1 kB** |

**The patch as the copy.** A site's holders are chosen by the hash of its name, so the second one has the base too. It applies the patch, checks the hash and stores the whole file, so an acknowledgement means what it did.
It names the patches that it could not apply, and gets those whole in a second request. That costs a round trip and an eighth more bytes than a whole copy. The receiver also pays for reading the base and applying the patch.
A ring of nodes would give larger batches, but after a failure one node would take all of the failed one's copies. `pessimist_sent_copies_total` and `pessimist_resent_copies_total` count both paths.

**The grid.** F16 spends its bits on the smallest weights, so a difference cost 11 bits, and lossless coding could gain little. Now each layer of the uploaded critic and of the model is rounded to a power of two that is 1/32 to 1/64 of its median weight.
The visited states are rounded to 1/1024 of a standard deviation. A site continues from its exact critic, so that error does not accumulate. The baselines' models and networks above 131,072 parameters stay as they were.
My first attempt rounded the visited states before their [noise](../site/row-disclosure.md) was added, which gained nothing.

**The tensor format** patches each tensor against its namesake, and writes values on a grid as integers. Without the grid it gains only in the third round, where the cloned policy leaves the upload and shifted all earlier tensors: 11,671 bytes instead of 41,204.
An agent asks for it, and uses it for uploads once a node has answered with it. So agents of 0.4.0 keep the first format, and gain only from the copies and the model's grid.

**A first upload** of a fleet with at least 1,000 sites is a patch against an empty file: 41,594 bytes instead of 53,810, also in the copy. A smaller fleet sends it whole, since only that can be resumed.

**Retention.** With 40,000 sites the interfaces carried 179 kB an upload again. One round, 1.17 GB a replica, exceeded the default retention of 1 GiB, so the bases were deleted. The default is now 4 GiB, and still at most a quarter of the free space.

On separate machines, `ec66c36d` needed 80 kB and 111 packets an upload over 10 rounds with the first, and sent 1.00 times the required copies. 11% of them were sent again whole; see [hedging](blob-durability.md#a-saturated-link).

## The grid's effect on learning

The error of the critics' gradients at the visited states, as the median and the maximum of 24 buildings:

| Round | Steps in the median weight | Of the gradient | Of its change in one round |
|---|---|---|---|
| 5 | 32 | 0.4, 0.8% | 0.9, 2.5% |
| 30 | 32 | 0.9, 1.7% | 2.6, 6.6% |
| 30 | 16, not chosen | 1.7, 2.7% | 4.8, 10% |

The policy's output moved by 0.4 to 2% of its change in a round. These are the shares of the headroom in `compare --sites 16 --scale 0.3`, before and after, on seeds that were not used for tuning. The buildings have the full scale.

| Form | Seed 91001 | 91002 | 91003 |
|---|---|---|---|
| Standard | 0.610, 0.613 | 0.652, 0.644 | 0.573, 0.576 |
| Hard | 0.274, 0.370 | 0.398, 0.391 | 0.318, 0.283 |
| Field | 0.358, 0.361 | 0.389, 0.396 | 0.454, 0.454 |
| Buildings | 0.773, 0.774 | 0.746, 0.744 | |

The mean change is +0.005, with a standard error of 0.010. Outside the hard form, no fleet moved by more than 0.009.

## Not built

| Option | Why not |
|---|---|
| Patches on the disk, which would write 16 kB instead of 44 | A pending upload would depend on an earlier round's file, for retention, repair and corruption alike. The replicas' cores idle during disk I/O for 1% of a round on separate machines, and for 3 to 5% on a shared disk |
| A download without the context-free policy, over half of the model's patch | The manifest's hash covers the whole file, and agents verify it |
| A grid for the behavior model and the cloned policy | They are sent once or twice in a run, and their error would stay for all of it |

## What stands in the way

The patches are now 24 of the 61 kB. Polls, their replies and ACKs are most of the rest, and most of the packets. Their number follows the round's duration.
