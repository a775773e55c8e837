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
| Who holds an upload? | The API does not name holders, and reading the ledger's file would share code with the system | The disks. A node that is no member must store no upload of a new round, and a pending upload must have f+1 intact files. The upload is read as pending again afterwards, since the sweep may delete a resolved one |
| What may a restore lose? | Checking each epoch alone would miss a lost backup and a reused number | One history. At a `restore` event the checker forgets the facts that it first saw after the backup began, except the versions and rounds that sites hold |
| How to test renewal? | Moving the replicas' clocks by 130 days gives certificates that the clients' real clocks reject. One fault with short certificates overlaps with little | Certificates of 120 s for a whole campaign, so that renewals fall into every kind of fault |

## Runs

All runs are listed. The machines were virtual, with 8 cores each, except for run 0 and where noted. The campaigns of `tests/test_faults.py` are not listed.

| Run | Commit | Campaigns and sites | Faults | Failed | Cause |
|---|---|---|---|---|---|
| 0 | before f684ffa | 3 x 120 | 35 | 2 | Test error 1 |
| 1 | f684ffa | 24 x 120, seeds 100 to 123 | 480 | 16 | Test error 1 |
| 2 | f684ffa | the same seeds, 54 faults each | 1,272 | 4 | **System bug 1** |
| 3 | b4d0fef | 40 x 30, seeds 200 to 239, the harshest faults, 10 campaigns on 8 cores | 1,545 | 7 | Test error 2 |
| 4 | b4d0fef | 8 x 30 with workers and interrupted replacements, 4 x 20 with 2 MB uploads | 160 | 0 | |
| 5 | 84d18c3 | run 3 again | 1,761 | 1 | Test error 4 |
| 6 | c4a0d81 | run 2 again, after the fix | 1,296 | 0 | |
| 7 | c4a0d81, then 57951d3 | seed 204 again, twice; only the second had correction 4 | 90 | 0 | |
| 8 | c4a0d81 | 24 x 120, seeds 400 to 423, all 29 faults | 1,056 | 0 | |
| 9 | c4a0d81 | run 10's seeds, stopped after two minutes | | | Runs 7 to 9 were meant for a later commit, but the machines had kept an old binary |
| 10 | 57951d3 | 36 x 120, seeds 500 to 535, 9 campaigns on 8 cores | 1,015 | 2 | System bugs 3 and 4, and test error 7 |
| 11 | 70ade73 | seeds 529 and 533, and 601 to 609 with only the two `with_peer_down` faults; 7 campaigns on 6 cores | 60 | 7 of 7 | Test error 7 |
| 12 | 70ade73 | seeds 611 to 615, likewise, with 5 to 7 campaigns on 6 cores | 12 | 0 of 3 | |
| 13 | 70ade73 | 601 to 609 as in run 11, with the relays in their own process | 40 | 0 of 5 | |
| 14 | 70ade73 | seeds 700 to 705 with the first six new scenarios; 810 and 811 with 35 faults | 142 | 8 of 8 | **System bug 2**. In 811 a paused replica also got SIGHUP when the shell that had started the test exited |
| 15 | 70ade73 | seeds 800 and 801, 20 sites with 20 MB uploads | 47 | 1 of 2 | Seed 801, below |
| 16 | b5d5649 | seeds 700 to 705, the nine new scenarios | 54 | 0 of 6 | |
| 17 | b5d5649 | seeds 820 to 824, all 38 faults, on 4 cores | 178 | 1 of 5 | Seed 824, below |
| 18 | b5d5649, then 66122e2 | seed 801 with 20 MB uploads on 2 cores, then on 6 | 5, 29 | 1 of 2 | Seed 801, below |
| 19 | ae95084 | run 10's seeds, 12 campaigns on 14 cores, of which other programs left about 6 | 227 | 29 of 36 | As seed 824. Only liveness limits, mostly before the first fault. Every failed history records stalls of the sites |
| 20 | ae95084 | the same, with a scheduling priority that secured about 13 cores. Run 10 had less CPU for each campaign | 1,044 | 0 of 36 | |
| 21 | ae95084 | seeds 700 and 701, the nine new scenarios | 18 | 0 of 2 | |
| 22 | 9e4af86 | 36 x 120, seeds 900 to 935, release build, 12 campaigns that used 15 of 18 shared cores | 1,032 | 2 of 36 | **System bug 5**. Their logs also showed **system bug 6** |
| 23 | 6cf6f6e | seed 1000, 20 sites, each of nine new faults alone | 9 | 2 of 9 | **System bugs 6 and 7** |
| 24 | 6cf6f6e | seeds 1002 to 1007, the seven that passed, certificates of 120 s; 1010 and 1011 with `wipe_worker` | 79 | 1 of 8 | **System bug 8**. `wipe_worker` kills the worker too soon to show bug 6 |
| 25 | 10ffc7e | seeds 1000 to 1003, `restart_removed_worker` | 8 | 4 of 4 | Test error 8 |
| 26 | 9bdab90 | seeds 1000 to 1003, then 1000 and 1001, the two overrides without a model | 36 | 0 of 12 | Test error 9 in the first eight |
| 27 | 9bdab90 | seed 1001, 20 MB uploads, on 8 cores beside eight campaigns of run 26 | 0 | 1 of 1 | As seed 801: no publication within 30 s, before the first fault |
| 28 | f045959 | seeds 1002 to 1007, the ten new faults, certificates of 120 s | 60 | 0 of 6 | |
| 29 | f045959 | seeds 1020 to 1023, two passes of all 48 faults; 1030 and 1031, one pass with 4 MB uploads | 480 | 3 of 6 | **System bug 9** in 1020. In 1022 and 1031 a replica got SIGHUP in the second in which the shell that had started the test exited, as in run 14. Later runs use `setsid` |
| 30 | ac5d08b | run 22 again, on 16 cores | 1,044 | 0 of 36 | |
| 31 | ac5d08b | 8 x 120, seeds 700 to 707, the 19 further faults | 152 | 0 of 8 | |
| 32 | ac5d08b | seeds 1020 to 1023 as in run 29 | 384 | 0 of 4 | |
| 33 | ac5d08b | 8 x 20, seeds 1100 to 1107, certificates of 120 s | 368 | 0 of 8 | |
| 34 | ac5d08b | seeds 800 and 801 with 20 MB uploads, together on 16 cores, of which they used 6 | 58 | 0 of 2 | |
| Machines 1 | 58ded23 | 3 and 5 replicas on five machines, 120 sites each | 34 | 1 | Test error 3 |
| Machines 2 | 58ded23 | the same plan, by mistake with the old files | 34 | 2 | Test error 3 |
| Machines 3 | 57951d3 | the first 23 faults of that plan, for lack of machine time | 23 | 0 | |

None of these runs found a violation of P1 to P5 in an answer, or lost data within the fault model. System bugs 2, 5, 6 and 9 were wrong answers
to the operator or to a plant's engineer. [membership.md](membership.md) has the fixes of bugs 5 to 8.

## Bugs in the system

### 1. A replica without state asked only its old peers

Seeds 104, 106, 114 and 118 replaced two of three replicas, and later the third lost its Raft state: by a wipe, a
rollback or corruption. It then asked only the peers in its configuration file, which no longer existed, and waited for
ever, although the leader reached it all the time. The cluster ran on two of three, or stopped if the other was down too.
Each step had its own passing test; only a long random sequence combined them. Requests between replicas now carry the
sender's address, and a replica without state asks that sender too.

### 2. A delayed proposal undid a later change

Listing the promises of `docs/operate.md` showed that the hold, the schedule and a site's status were plain assignments.
The first two attempts to show harm failed: a request to a paused or isolated follower stops at its read barrier. The link
must fail between the barrier and the proposal, which a delay of 0.1 s in the relays makes easy to hit. The old proposal
then committed after the retry and after the opposite change, in 6 of 6 attempts, so a rollback lost its hold. Since 78dfa7c
each such command carries a revision. `delay_operator_requests` failed in 8 of 8 campaigns before that, and in none after.

### 3. A download from memory did not find a corrupt file (seed 529)

This had been filed as an error of the test. Corrupting an old model and downloading it led to a repair; doing the same after
one request for its `policy.onnx`, as an agent makes after a release, led to none in 30 s. That reproduces the symptom, although
the original logs are lost. Since 8a3d728 a node verifies the file of every model that it serves. `corrupt_blobs` is unchanged, and
`corrupt_cached_models` makes the case certain instead of rare.

### 4. Nothing committed on slow links (seed 533)

The test caused the slow links (error 7), but the system had an undocumented limit. With a fixed delay in the relays, 20 sites and
two of five replicas cut off, the leader among them, 70ade73 published a new round after:

| Round trip | 0.1 s | 0.2 s | 0.4 s | 0.6 s | 0.8 s | 1.2 s | 2 s |
|---|---|---|---|---|---|---|---|
| Seconds, one run each | 10 | 11 | 23 | 49 | over 60 | over 60 | over 60 |

At 0.8 s the leadership changed five times in a minute. At 1.2 s one leader stayed, but its lease never held. Since 8a3d728 the nodes
lengthen their timeouts on such links, and `stall_links` requires a commit at 1 s.

### 5. A repeated removal gets a final error (seeds 926 and 928)

`nodes remove` exited with "the cluster has no node named", while the status replies show that the node had just left. That
message is the server's, so the command's own check had still found the member. In both logs the removed replica restarts within about
a second of the removal. The client repeats a request whose reply is lost, and `remove_replica` answers `conflict` for a name
that is not a member, although `docs/api.md` says that every call may be repeated. The code is as old as 0c6c197; the kill must fall
between the commit and the reply, which no earlier campaign hit. Since 5401fa3 the `DELETE` is idempotent.

The test still counted the removed replica as a member, so its audit timed out there, under the label P1. In seed 928 both other old
voters had been audited by then, and the final checks find no violation in their ledgers. Seed 926 asked the removed replica first, so
only the checks of single replies apply to it. Both seeds passed in run 30, although a seed does not repeat the timing.

### 6. A removed worker joins again

The logs of bug 5 showed replicas pinging a worker that `wipe_worker` had removed earlier. `is_admitted` accepts any worker
whose name no voter has, so a removed worker that still runs discards its state and registers under a new ID. The worker was still a member
at the end of 5 of the 18 campaigns that restart it before its removal (904, 911, 926, 927 and 928), and in none of the other 18. In the other 13
the test presumably killed it first. No check failed, because none compared the membership with the operator's changes. On 6cf6f6e,
`restart_removed_worker` shows the worker as a ready member that stores uploads in all five states: never added, removed, and restarted with
each kind of disk. Since 2c964eb a worker joins only after `nodes add`.

### 7. An override discarded the only copies of a model

Reading the restore's code for the new faults showed that it trusts the ledger's record of a model, which the survivor may not have fetched yet.
`override_without_model` deletes that file. The restore then ended as complete, and over 200 runs in a row failed. Fixed in a640660. Reading that
fix showed that it continued from the newest surviving model instead of the best (2d39ab7); no campaign had hit the difference.

### 8. A model that a site handed back missed some voters (seed 1003)

The manifests arrived 0.3 s before the model, and all five replicas were voters by then. A replica that checked the new versions in between
found no model to fetch and never looked again, so it still lacked one 38 s later. Fixed in 2d39ab7.

### 9. A site's audit compared two clocks (seed 1020)

A replica whose clock was 666 s ahead had stamped a receipt, and a restore reverted that upload's outcome. The audit excused only receipts from
before the restore's time, so it reported a violation. It took `skew_clocks`, a restore and an agent that kept its history, so the new faults alone
never showed it. Since ac5d08b the epoch of the base version dates a receipt.

## Errors in the test

Corrections 1 to 8 were checked by a model that had not written them. None of those changed a limit or a seed, and only the fifth changed the workload.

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
5. **The fuzz test depended on the machine's speed.** On two overloaded cores, 3 of 30 rounds were sealed with fuzzed
   uploads in the quorum and honest ones still to come, and were refused when scoring rejected the fuzzed ones. The first
   correction (d0e0af7) accepted `no_quorum` for any round that an honest upload missed. That was weaker: it would have hidden the
   rejection of honest uploads. Now every round waits for all sites, a site whose fuzzed upload got an error sends a valid one,
   no `no_quorum` is accepted, and each honest upload's outcome is checked (0526837). The refusals were also a weakness of the system,
   which since 8a3d728 seals only a quorum of scored uploads.
6. Seed 529 was listed here. It is system bug 3.
7. **The relays shared the sites' event loop (seed 533).** Run 11 reproduced it. During the partition the loop was 1.5 to 3 s late at
   each step, and a profile put 40% of its time in the sites' TLS handshakes and 19% in finding a connection's owner. Every byte
   between the majority waited for that loop. The guess that elections never settled was wrong for the run that was examined: its leader
   stayed in term 1. Seed 533 itself failed there after `kill_all`, with the same lag. With the relays in their own process (5627735),
   the same seeds passed at the same load, while the sites' loop still lagged by up to 3 s. The check of that commit pointed out that the lag had
   been a useful fault, so `stall_links` now injects it on purpose.
8. **An admitted worker is a learner until it joins.** The new membership check took every learner for a replica. It now accepts a learner
   for a worker only until its addition is acknowledged. The check of that correction found two more things. A `site_revoked` sent to the
   operator was no longer reported, and now is. And a planted violation, a backup claimed to be newer than it was, had been changed to expect P4,
   because its P3 message was not among the ten that a verdict keeps; `lose_last_saved_upload` now plants the P3 case. That commit also
   shortened the certificates in `tests/test_faults.py` from 90 s to 60 s, since its valid history took only 71 s and so outlived none.
9. **Three new faults were too weak or too slow, although they passed.** The overrides deleted the model only on the survivor, so a replica that
   returned with its disk supplied it: 1 of 12 `override_with_lost_model` needed force. They now delete it everywhere, and 6 of 6 did.
   `count_upload_copies` spent most of its time in the backoff after calls to dead replicas. It now asks a live one, and samples three uploads a pass.
   The 58 campaigns on ac5d08b counted 40 uploads instead of 60, to save time. A second reader found that weaker, since the time limit had stayed, so it is 60
   again: 8 campaigns of two such faults passed on the same binary (seeds 700 to 703, and 1020 to 1023 with 20 sites). That reader also missed
   the replica that returns with the model, which `tests/operations/test_recovery.py` now covers.

The test also left two files of libfaketime in `/dev/shm` for each process that it killed. It now removes them. Those of two processes were left after run 30,
probably from a reference command that started as its replica was killed.

## Seeds 801 and 824

Seed 801, with 5 replicas and 20 MB uploads, missed liveness limits while a compiler shared its cores, and passed alone on 6. In seed 824 all
replicas were ready 2.5 s after `kill_all`, but the sites completed only 25 requests a second. Limiting the handshakes to 4 for each node made it worse
(2 of 5 failed against 0 of 5), because requests then timed out in the queue.

Both are a congestion collapse of the test's own clients. They give a whole request 5 s, and then close the connection and start again from the handshake
and byte 0. Once the concurrent transfers or handshakes need more than 5 s of CPU together, all time out together, and none of that work counts. The
experiment used the binary and test of 8f6ed58 on idle virtual machines, and changed only that timeout. Each cell is one run.

| Seed and CPU | 5 s | 60 s |
|---|---|---|
| 801 on 2 cores | passes; 65 of 472 uploads time out | passes; 11 of 394, the injected ones included |
| 801 on 1 core | **fails** before any fault; 41 of 56 time out, 6 acknowledged | passes; 147 acknowledged |
| 824 on 1 core with 1 busy process | passes | passes |
| 824 on 1 core with 5 busy processes | **fails** before any fault; 468 of 648 requests time out, no upload is sent | 520 acknowledged; misses the 30 s limit after its second `kill_all` |

So the timeout turns a shortage of CPU into a standstill, and with too little CPU the 30 s limit fails anyway. This reproduces the mechanism,
not the original timing. The real agent has no limit on a whole transfer, and resumes it. The timeout stays, since it is what makes the clients retry during faults.

## The second pass: plants, health, clocks and the fleet check

It was again written by a model that had not written the system. It read the evaluator's format and the learner's tensors from the source.

| Question | Options | Choice |
|---|---|---|
| What is a version's true fleet score? | Repeating the trust region's arithmetic would share its errors | Honest evaluators whose gain is linear in the action at one state. The checker gets that action from the ONNX file, and allows the documented 1% |
| What do the sites' critics say? | Random ones walk the policy to the gate's limit, where most rounds are rightly refused | Under the fleet check they push the action up, and down while the liars report losses as gains |
| How to fail `fsync`? | A device mapper or FUSE needs privileges | A preloaded library. Rolling all disks back to the start of the failure then gives a power loss on loopback |
| When to read the health? | The first correct report would hide a later wrong one | Once, 15 s after the fault |
| How to plant a violation of a scenario's own check? | Editing its event proves nothing | Faults beyond the model: all clocks wrong, disks that ignore `fsync`, dead agents |
| What identifies a plant's policy? | Its bytes no longer equal the version's | The manifest hash in its metadata. Each row of advice is compared with that file's output |

| Run | Commit | Campaigns and sites | Failed | Cause |
|---|---|---|---|---|
| 35 | 47eafb6 to 9707ccc | about 25 x 20, seeds 0 and 1, while the faults were written | about half | **System bugs 10 to 13**, test errors 10 to 12, and slips in the new code |
| 36 | 9707ccc with the fixes of 11 to 13 | 4 x 120, seeds 900 to 903, the first 29 faults | 0 | |
| 37 | the same | 8 x 20, seeds 320 to 327, operations and restores, half with the fleet check | 0 | |
| 38 | the same | 16 x 20, seeds 300 to 307 and 310 to 317, the new faults, half with the fleet check | 4 | **System bug 14** in all four; test error 14 in 315 |
| 39 | the same, from 8f6ed58 | 8 x 20, seeds 330 to 337, 24 faults during an upgrade | 4 | Test error 13. The corrected checker passes the same eight histories |
| Machines 4 | the same | 3 and 5 replicas on five 1-core machines, 120 sites each; 15 power losses, 8 of all machines | 0 | 18,713 acknowledged uploads; at most 24.2 s between publications |
| 40 | 01f7567 | 10 x 20 with 5 replicas, odd seeds 301 to 319, the faults that failed in run 38 | 0 | |
| 41 | 694069f | 2 x 120, seeds 900 and 901, as in run 36; 4 x 20, seeds 320, 321, 324 and 325, as in run 37; seeds 330 to 333 as in run 39 | 0 | |
| 42 | 694069f | 8 x 20, seeds 300 to 303 and 312 to 315, all new faults | 8 | Test error 15. The corrected checker passes the same eight histories |
| Machines 5 | 694069f | as Machines 4; 6 power losses, 4 of all machines | 0 | 17,778 acknowledged uploads; at most 18.0 s between publications |

These used development builds, whose service crates are not optimized.

### Bugs in the system

10. **A plain file in `cluster/nodes` broke `create-node`.** The test had put its logs there. Fixed in 27fb52f.
11. **A new replica described an old run with the new upload layout**, so a client of the API had every upload rejected until the upgrade ended. Fixed in c06dda1.
12. **False evaluators lowered the best version.** With 5 of 12 evaluators not honest, a policy 3.3% below the true best was published. They shift each
    comparison by 0.8%, which can also make a worse version the best, so the losses can add up. Since 93427ac the median difference is a lower limit on a loss, and
    new scores replace the best version only on a lead above 1%. A limit relative to the sites' spread was rejected on paper, because it is zero where most sites veto.
    Random critics showed this once. The steered campaign did not, in four faults without the fix, so two unit tests guard it.
13. **A version just outside the gate stopped the run.** New scores put the latest version 2.4% below the best. Each refusal halved the step, although the
    candidates beat their parent, and 14 rounds in a row were refused. Since 4261b9e such a candidate lengthens the step.
14. **A follower said `ready` without a quorum.** It needs five replicas: with three lost, the leader still sends heartbeats to the last follower. `/v1/ready`
    hung meanwhile. Since a4f9114 the leader's report says that it has no majority.

### Errors in the test

10. With `fsync` failing on a majority, the test expected `no_quorum`, and got `too_few_disks`. That was true, since Raft had nothing to write. The fault now makes it write.
11. The first steered critics had a behavior model far from the policy, so the merge gave them weights of 0.00003, and the two agents decided.
12. The builds export different ONNX bytes for one version, which changed its hashed score. The test now compares their actions, and carries the score over.
13. During an upgrade, the old build may release an untrained version, and a finished run may be described with either layout.
14. With two of five replicas paused, 40% of the clients' calls took 5 s, so they missed three publications. They now skip those replicas in that fault.
15. Two interfaces changed during the work. The evaluator gained a value, which made the honest ones unusable, so its size is now checked. And since 1e08d12 a live ramp
    starts from the row's own setpoint.
16. The planted loss of a backup expected a P4 violation, which needs a read before the restore ends. It now expects the skipped numbers.

The checker also crashed on a planted history in which a refused round's base version was lost. It now reports that as a violation.

A second reader found 10, 11, 14 and 15 as strict, and the others weaker. Now 12 compares five positions, 13 excuses only uploads that were resolved
after a run of the old build had ended, and a P4 violation after a restore is planted separately.

### Review of the other fault tests since 8f6ed58

- The consensus tests and the fault simulation lost no check. Two sleeps became counts of requests. The simulation no longer sends `Publish`, which only a
  cluster with an old leader uses; the upgrade campaigns cover that.
- The straggler test's least-merged share fell from a third to a quarter for every scenario, although they reach 30%. It is now 30%, still below the old limit.
- The [silent-replica rule](silent-replica.md) holds on paper. The code also refuses a reply that was in progress when the blocking began, and ignores a stored exclusion
  after a change of voters. The model omits such changes and snapshots, and five replicas with three recoveries did not finish.

## What is not covered

[The fault test's README](../../../tools/fault_test/README.md#promises-and-their-checks) lists the gaps. The runs on separate machines have no real agents, so no site lost power.
A rollback shows in the advice only if the two site policies differ in the row; a withdrawal and its rollback always do.

## Availability before release 0.4.0

With `python -m tools.fault_test.availability --seed 2`, crashes, partitions and pauses left no gap above 4.4 s. With the archive, 7 minutes of power
losses left none above 4.9 s with three replicas, and 8.2 s with five. Without it, a reboot beside a dead replica waits for that replica.
