# The black-box fault test

## Problem

The simulation runs the real ledger, but models Raft, the blob store and HTTP. The tests of each crate were written with
the code that they test. Nothing checked the promises on the whole binary, from the outside, under load. The fault test
was written by a model that had not written the system: its clients from `docs/openapi.json`, and its checks from the documents. The
system's source was read for setting names, the upload's tensors, the routes between nodes and the Raft port's framing,
and to diagnose failures.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who is the load? | 120 real agents train, so a machine holds one cluster and the requests are not recorded. Python sites with random weights need about one core for all | 118 Python sites and 2 real agents. A round takes about 1 s, and six clusters fit on 8 cores |
| What is a version's true score? | The manifest's score is the system's own claim. A scripted sequence of scores depends on how often a new leader repeats a merge | A function of the ONNX bytes. The checker downloads each policy and recomputes it, so a wrong policy under a good score is caught too |
| How to partition? | Network namespaces need root, and a one-way loss of packets stops TCP both ways. Relays can lose only the requests or only the replies of one node | Relays. Sites bypass them, because a deposed leader that sites can still reach is the case that breaks P4 |
| What does P4 compare? | Each site with itself passes easily, since a site sends `highest_seen` | Every reply with all earlier replies to any client, and half of the polls omit the field |
| When does a fault strike? | At a random time, nearly always while collecting | After polling the leader for a drawn `driver_phase`. The recorded phase is the last one seen, a few milliseconds before the fault, so a short phase such as `publishing` may just have ended |
| When may the next disk fail? | At once would exceed the fault model, and report false losses | After one more publication, and once every replica's disk holds every model. That wait is itself a check of the repair |

## Runs

All runs are listed. The machines were virtual, with 8 cores each, except for run 0.

| Run | Commit | Campaigns and sites | Faults | Failed | Cause |
|---|---|---|---|---|---|
| 0 | before f684ffa | 3 x 120 | 35 | 2 | Test error 1 |
| 1 | f684ffa | 24 x 120, seeds 100 to 123 | 480 | 16 | Test error 1 |
| 2 | f684ffa | the same seeds, 54 faults each | 1,272 | 4 | **System bug** |
| 3 | b4d0fef | 40 x 30, seeds 200 to 239, the harshest faults, 10 campaigns on 8 cores | 1,545 | 7 | Test error 2 |
| 4 | b4d0fef | 8 x 30 with workers and interrupted replacements, 4 x 20 with 2 MB uploads | 160 | 0 | |
| 5 | 84d18c3 | run 3 again | 1,761 | 1 | Test error 4 |
| 6 | c4a0d81 | run 2 again, after the fix | 1,296 | 0 | |
| 7 | c4a0d81, then 57951d3 | seed 204 again, twice; only the second had correction 4 | 90 | 0 | |
| 8 | c4a0d81 | 24 x 120, seeds 400 to 423, all 29 faults | 1,056 | 0 | |
| 9 | c4a0d81 | run 10's seeds, stopped after two minutes | | | Runs 7 to 9 were meant for a later commit, but the machines had kept an old binary |
| 10 | 57951d3 | 36 x 120, seeds 500 to 535, 9 campaigns on 8 cores | 1,015 | 2 | Test errors 6 and 7 |
| Machines 1 | 58ded23 | 3 and 5 replicas on five machines, 120 sites each | 34 | 1 | Test error 3 |
| Machines 2 | 58ded23 | the same plan, by mistake with the old files | 34 | 2 | Test error 3 |
| Machines 3 | 57951d3 | the first 23 faults of that plan, for lack of machine time | 23 | 0 | |

No run found a wrong answer or lost data.

## The system bug

Seeds 104, 106, 114 and 118 replaced two of three replicas, and later the third lost its Raft state: by a wipe, a
rollback or corruption. It then asked only the peers in its configuration file, which no longer existed, and waited for
ever, although the leader reached it all the time. The cluster ran on two of three, or stopped if the other was down too.
Each step had its own passing test; only a long random sequence combined them. Requests between replicas now carry the
sender's address, and a replica without state asks that sender too.

## Errors in the test

Corrections 1 to 4 were each checked by a model that had not written it, and changed no limit, seed or workload.

1. **A download does not always find a corrupt model.** Recent models are served from memory, so the answers were right
   and the file stayed corrupt. The first correction (4f54524) restarted the replica, and that check found it weaker:
   nothing tested the repair on a running replica any more. b4d0fef tests both.
2. **The relay cut too many links.** It read `/proc/net/tcp` for each new connection during a partition. With 13,000
   sockets that blocked the event loop, and the majority's own links timed out, which the replicas' logs showed. 84d18c3
   looks up one socket instead.
3. **The reference command did not survive a power loss.** It kept scores in unsynced files, which came back empty, so it
   printed nothing and two runs failed, as documented. This did show that the power loss was real. c4a0d81 keeps no state
   there, and also stops a monitor that outlived the load and reported a false stall.
4. **Two versions can have the same model.** The fault corrupted that file twice, the second time after its repair and
   while it was cached (b408784).

5. **The fuzz test assumed that all honest uploads make the seal.** On two overloaded cores, 3 of 30 rounds were sealed
   with fuzzed uploads in the quorum and honest ones still to come, and were refused when scoring rejected the fuzzed
   ones. It now accepts `no_quorum` only for a round that an honest upload missed. The behaviour keeps P5, but wastes the
   round's valid uploads; not counting an upload whose scoring has failed would avoid that.
6. **Open: the released model can be in memory.** In seed 529 a run ended, and released version 60, a second before the
   fault corrupted that version. One replica answered the download correctly without finding the damage, presumably
   because an agent had just fetched the model. The fault should not pick the best version.
7. **Open: the relays lag under overload.** In seed 533, at a load average near 50 on 8 cores, nothing was published for
   60 s with two of five replicas cut off. The test's own timeouts fired 0.6 s late in the median and up to 1.4 s, and
   the majority's links through the relays timed out. That does not prove the system blameless. The relays should move to
   their own process, and the seed should then be repeated at the same load.

## What is not covered

A failing `fsync`, a torn sector, and a restore under load. On loopback a kill keeps the page cache, so only the run on
separate machines tests that acknowledged writes are synced.
