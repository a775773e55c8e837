# The promises, checked at 2,000 sites

A tester who wrote none of the code read it, and recorded what the clients of real processes sent and received under faults.

## Question

Do the promises and the fault test's deadlines hold with 2,000 sites, two tasks, shards and HTTP/2? The [last check](promise-check-of-tasks-and-shards.md) reached 60 sites.
The development machine had a load of 110 to 365 on 32 cores, at which a missed deadline says nothing about the product. A trial there missed one before its first fault.
So the campaigns ran on one further idle machine of the same size.

## Bugs found

Each has a test that failed before its fix.

| Bug | Found by | Effect before the fix |
|---|---|---|
| [A lost archive was created again](../bugs/fixed/cluster/bug-archive-recreated-on-own-disk.md) | The first campaign | The leader archived to its own disk, and reported the archive as current |
| [An experiment flagged sites](../bugs/fixed/cluster/bug-experiment-flags-sites.md) | Reading | `status`, the dashboard and a metric showed a false flag, or hid a true one |
| [A stopped replica lost a shard's upload](../bugs/fixed/cluster/bug-unrelated-replica-loses-upload.md) | Reading | An upload was rejected as `bytes_lost` while its last holder restarted |

The reading covered admission and its batches, the placement and repair of uploads, scoring, HTTP/2 on both sides, the routing of tasks, experiments, staged releases and leases,
history files, backups, the archive, and the return of decisions in a recovery.

## Recorded histories

    python -m tools.fault_test.scale DIRECTORY --binary target/debug/pessimist --seed 3 --fault-count 9

A seed runs three campaigns at once, which keeps all cores busy: three replicas with an archive, three without one, and five with one. Each has three shards, two tasks and two real agents,
and moves all but the last round to history files. Every site enrols with the real command. 98% of the recording sites use HTTP/2, and each names the other task in its requests.
The second task alternates runs and experiments, and promotes or rolls back each candidate. Uploads have 12 kB, and the builds are development builds.

| Build | Seed | Sites | Campaigns | Faults | Requests | Acknowledged uploads | Versions | Longest time from heal to publication | Result |
|---|---|---|---|---|---|---|---|---|---|
| 62fd79d5 | 0 | 1,500 + 500 | 3 | 22 | 1,226,039 | 194,259 | Not summed | 6.1 s | **Two failed** |
| 65ba6dd7, before its rebase | 0 | 1,500 + 500 | 3 | 40 | 2,081,830 | 323,638 | 364 | 9.7 s | Passed |
| The same | 1 | 1,500 + 500 | 3 | 40 | 1,992,822 | 311,902 | 354 | 7.2 s | Passed |
| The same | 2 | 5,000 + 1,000 | 1 | 9 | 1,468,644 | 209,260 | 78 | 8.2 s | Passed |
| 37ae8a93 | 3 | 1,500 + 500 | 3 | 27 | 1,307,564 | 201,820 | 237 | 8.1 s | Passed |
| 25828240, the last code | 4 | 1,500 + 500 | 3 | 27 | 1,356,506 | 209,297 | 241 | 7.2 s | Passed |

One failure was the archive's bug. The other alarm, in both campaigns, was the checker's: `GET /v1/status` omits a round's `missing_sites` above 1,000, by design but until then undocumented.
The checker now accepts exactly that omission. Shorter lists are compared as before, and longer ones must be equal in all other replies.
The second row repeats the first one's faults, and adds further ones after them. Its overlapping faults also hit shards.

The faults were kills, pauses and partitions of replicas and shards; reboots of all nodes; old, empty and corrupt disks; a memory snapshot; full disks, and failed `fsync` with the loss of all later writes;
the replacement of a replica and of all shards; a lost archive; and nine recoveries from an archive or a backup, beside the lost cluster's shards.
The pilots had a candidate in 111 of the 116 faults after the fixes, and in every recovery. Each campaign then planted 13 violations in its second task's history, and the checker reported all of them.

## Promises

The counts are those of seeds 0 to 3 after the fixes. Seed 4 ran on the development machine after the last change of the code. It broke no promise, and its 39 planted violations were reported.

| Promise | Result |
|---|---|
| P1: a version survives, never changes, and has no gaps | Held for 1,033 versions |
| P2: each version lists its uploads, and none is merged twice or late | Held, with repeated, conflicting and interrupted uploads, and with lists in history files |
| P3: each acknowledged upload is resolved | Held for 1,046,620 uploads, except in the [known issue](../bugs/fixed/cluster/bug-restore-loses-upload-records.md) of a recovery from a backup. Only those campaigns had `bytes_lost`: 2,569, each naming the restore |
| P4: no older version or release | Held at paused, isolated and rolled-back shards, beside a deposed leader, and at the shards of a lost cluster |
| P5: quorum and gate | Held in each task. Production was checked as if no experiment had run. The copies around an experiment remain a [known issue](../bugs/open/bug-experiment-copies-pass-no-gate.md) |
| Runs, holds and the membership survive, and take effect once | Held |
| Rounds resume within 30 s of a heal | Held |
| A recovery from a current archive loses no confirmed record, and none reuses a number | Held |
| A lost archive stops no run, and is reported | **Broken**: it was not reported. Held after the fix |
| History files lose no record | Held. Every replica's export and both audits passed, and so did `recover --verify` in the six full campaigns |
| A site reaches only its own task | Held |
| Only pilots get a candidate, in a poll or a lease; a rollback returns them to the fleet's release | Held for 81 candidates |
| No experiment is released or becomes production's parent | Held for 72 experiments |
| An experiment flags no site | **Broken**, and fixed. Only a ledger test covers it |
| A round waits for the unreachable holder of a pending upload | **Broken** with an archive, and fixed. Only a cluster test covers it |
| Withdrawals and rollbacks reach agents within 30 s; advice stays within its limits | Held in two campaigns, at two agents in a fleet that makes them use HTTP/2 |

## Second reading

- efb3bc6b takes libfaketime's semaphore from the nodes. Accepted: it changes no assertion, and the planted wrong clocks still test that the offsets apply.
- b77e891d holds a wrong clock for 6 to 7 s instead of 3 to 4, and plants a lost lease with the last release's hash. Accepted: the first is stricter for the product, and the second requires the same message.
- The checker's bound on `missing_sites` had another reader. Accepted: a status that omits a list of at most 1,000 sites still differs from the round's other replies.

## Not covered

- The fleet check, automatic promotion and rollback, and real agents as pilots. The last three were only read.
- Patches and the return of upload outcomes, except by the two agents. Recording sites send whole files, and share one copy of the latest model in each process.
- Separate machines, slow links and real power losses. All nodes share one kernel, so a kill keeps the page cache. Only the faults of `fsync` drop writes.
- S3, large uploads, wrong clocks, revocations, forced recoveries, standbys, and agents of 0.3.0, at this size.
- Overload, and the loss of many sites at once.
