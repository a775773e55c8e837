# The promises, checked on tasks, shards, history files and staged releases

A tester who wrote none of the code read it, and then ran 11 directed scenarios with real agents, and the fault test's recorder and checkers, on development builds.
Other work kept the load of the 32 cores between 25 and 550.

## Bugs found

Reading found all of these, and random faults none. Each has a test that failed before its fix.

| Bug | Effect before the fix |
|---|---|
| [Old disks of a later term won against the sites](../bugs/fixed/cluster/bug-uncommitted-record-wins-recovery.md) | A recovery from a current disk erased every version that this disk and a site both had (P1) |
| [A recovery around an experiment](../bugs/fixed/cluster/bug-recovery-around-an-experiment.md) | The next run failed, lost the gate's best version, or began an untrained policy |
| [A delayed tag](../bugs/fixed/cluster/bug-delayed-tag-of-another-task.md) | It undid its removal, so a former pilot could get the candidate |

## Recorded histories

Each campaign has two tasks and three shards, and moves all rounds but the last to history files. The recording sites call shards and replicas at random, and name the other task in each request.
The second task alternates runs and experiments, and promotes or rolls back each candidate. Even seeds have three replicas, and odd seeds five.

- **With an archive:** shards that are killed with the leader, paused, isolated, rolled back, wiped or all replaced; a wiped replica; corrupt files; and the loss of all replicas while their shards keep running.
- **Without one:** killed and rolled-back shards; replicas that are killed, paused, partitioned, rolled back or replaced; and overlaps of those.

| Build | Seeds | Sites | Load | Faults | Requests | Acknowledged uploads | Versions | Violations |
|---|---|---|---|---|---|---|---|---|
| With the experiment's fix | 9810 to 9813 | 20 + 10 | 400 to 490 | 20 | 31,895 | 2,347 | 174 | **Three missed a deadline** |
| 9f9b486f | 9810 to 9813 | 20 + 10 | 40 to 112 | 36 | 38,149 | 4,430 | 341 | 0 |
| 4ccde170 | 9820 to 9823 | 40 + 20 | 170 to 265 | 72 | 149,510 | 19,728 | 736 | 0 |
| 2d8a3bb6 | 9824 to 9827 | 40 + 20 | 25 to 46 | 72 | 123,712 | 17,267 | 641 | 0 |

None of the three had a lost, changed or stale answer. In two, the reference command, a short shell script, exceeded its timeout of 4 s, which also failed two runs.
The third ended before its first fault, since the first publication took over 30 s. The second row repeats those seeds.
A first trial, seed 9800, failed only because the checker expected a manual trigger for an experiment.

## Promises

| Promise | Result |
|---|---|
| P1: a version survives, and there are no gaps | Held in each task. Broken in one recovery from a disk, and fixed |
| P2: each version lists its uploads, and none is merged twice or late | Held with batches, repeated and conflicting uploads at several nodes, and lists in history files |
| P3: each acknowledged upload is resolved | Held, and none lost its bytes. A pending upload outlived the removal of both its shards and the loss of a replica |
| P4: no older version | Held at paused, isolated and rolled-back shards, and at those of a lost cluster |
| P5: quorum and gate | Held in each task. Production was checked against its own best score, as if no experiment had run |
| History files lose no record | Held for two tasks after a wiped disk, and then a recovery from an archive, a disk and a backup in turn. Both audits passed |
| A site reaches only its task, and a viewer changes nothing | Held for 528 requests to every documented route, at a replica and a shard. Sites still [store other tasks' decisions](../bugs/open/bug-sites-keep-other-tasks-decisions.md) |
| No experiment is released or becomes production's parent | Held, also after forced and unforced recoveries |
| Only pilots get a candidate | Held in every recorded poll and lease, and after recoveries from a backup that predates the staging. The checker reports a pilot that it is not told of |
| Data of 0.3.0 opens whole | Held for data directories and a backup that ec42743 wrote, through the move to history files, a second task, an experiment and a further recovery |

**P5 has an exception that the manual states.** The copy at the start of an experiment, and the one after it, pass no gate, so either can score over 2% below the version before it. Neither can be released.

Once, on 4ccde170, a scenario's new cluster did not get three ready replicas in 240 s, and its logs were not kept. The script then had its own port lock file, so another test may have held a port.
That was not established. With the shared lock file, 120 of 120 such clusters started, and all 11 scenarios passed on 2d8a3bb6.

Not checked: the fleet check, automatic promotion, the webhook's delivery, S3, agents of 0.3.0, more than 60 sites, and the pinning of the log, which was only read.
