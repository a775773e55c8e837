# The promises and the known cases, checked on the unreleased 0.3.0

A tester who wrote none of the code ran these on the release binary of 6e441f1, and found no new bug. The later commits change the merge, the check for
frozen sensors and the averaging of meters, but not the cluster. Each `bug-*.md` records what its fix cost.

## History check

Four campaigns ran on one machine, with five replicas, two workers and 120 sites (3 real agents, 117 recording clients).
They recorded 383,431 calls, 446 versions and 61,177 uploads. The gate refused 65 rounds, and 12 lacked a quorum.

There were 62 fault episodes: kills, pauses, partitions, flapping and slow links, restarts of all nodes, exclusions,
and replacements of replicas and of a site key. They damaged 26 disks: 3 old disks, 2 old Raft files, 5 wiped disks and
16 with corrupt, truncated or deleted files. A reboot was a kill plus the removal of the runtime record, without the loss of unsynced writes.

| Promise | Checks | Violations |
|---|---|---|
| B1: versions survive, never change and have no gaps | 542,111 | 0 |
| B2: exact upload lists, merged at most once, at most two versions old | 272,509 | 0 |
| B3: every acknowledged upload is merged or rejected | 1,768,438 | 0 |
| B4: no site receives an older version | 185,323 | 0 |
| B5: quorum and 2% gate | 1,772 | 0 |

The checker detected all 10 violations of B1 to B5 that were planted in one of these histories. All audits passed.
B5 was checked with a reference command, not with the fleet check. No campaign restored a backup.
The harness's relay was changed to identify a connection's source only while a rule exists; it did not livelock.

The first campaign raised the only two alarms. Both concern progress, and both come from the harness:

- C21, "no round for 90 s" at a round trip of 0.8 s. The leader's log shows three versions published in that period.
  The harness counts rounds and starts runs through a status call with a 2 s timeout, which expired; many polls took 3 to 4 s.
  After the links slowed, uploads paused for about 18 s while the nodes changed their timeouts.
- C18, "no round for 65 s" after two replicas rebooted beside two that had been cut off for 28 s. The harness assumes an exclusion after 20 s,
  but the default is 300 s, so this is the documented wait. The other campaigns set `exclusion_delay_seconds = 20`, and C18 held in 6 of 6 checks.

## The 131 cases of 0.2.0

| Run | Pass | Set-up failed | Reports a bug |
|---|---|---|---|
| With the trigger | 121 | 9 | `live-lag-of-action-off-by-one` ([explained](../bugs/fixed/supervisor/bug-live-differs-from-shadow.md)) |
| `--control` | 121 | the same 9 | `running-agent-never-recovers-lost-directory` |

The control of `running-agent-never-recovers-lost-directory` failed again on its own. It deletes the data directory, restarts the agent at once,
and expects the release to be installed. The agent now holds releases after such a loss, as docs/site.md says. `policy show` names the hold,
and the control passes after `policy resume`. This differs from promise A12 as worded for 0.2.0. The case with its trigger passes.

Adapted copies of eight of the nine set-up failures pass on 6e441f1, with and without the trigger. All eight show their bug on 85c7974.

| Cases | Adaptation |
|---|---|
| `absent-sensor-blocks-advice`, `init-limit-examples-in-task-unit`, `live-spreadsheet-days-read-as-seconds`, `live-wide-rows-not-held`, `optional-tag-drops-history` | The template of 85c7974. Their controls also pass on 85c7974 |
| `old-exclusion-revived-fork` | `exclusion_delay_seconds = 20`; 85c7974 ran the original |
| `trial-ignores-violation-while-disabled`, `trial-unmonitored-with-minute-feed` | No printing of the old state file; the verdict is unchanged |

`trial-moves-unfollowed-advice` was not adapted: its verdict reads offsets that the state file no longer has.

## The 20 earlier cases of workbooks, protocols and a duplicate identity

All give their expected results. The five workbooks with a unit in their number format are converted with a warning, instead of refused.
The 15 cases of `control` needed a newly trained policy: theirs has no calibration, so `control` declines it and writes no setpoint. Most of these cases print a
transcript and no verdict, so a model judged the output.

## Later history checks

Two more testers who wrote none of the code each used a checker of their own.

| Commit | Campaigns | Calls | Versions | Uploads | Faults | Result |
|---|---|---|---|---|---|---|
| dea81ad | 6 at 120 sites | 618,571 | 699 | 104,655 | 107, with 30 old disks | B1 to B5, B12 and the checked promises of the cluster, the agent and the operator held. One alarm was [a known wait](../bugs/fixed/cluster/bug-majority-waits-after-reboot.md), and ten came from an outdated rule for O21 |
| 1c7819f | 3 at 120 sites, 5 at 20 | 303,192 | 1,434 | 41,922 | 618, with 7 restores, wrong clocks and upgrades from 85c7974 and 9dd7eef | B1 to B5, B12, C6, C7, C9 to C13, C20, C27 and C32 to C34 held. [C5 failed once](../bugs/fixed/cluster/bug-rejoining-replica-has-two-clocks.md) |

## The check of 3868320

A tester who wrote none of the code ran these on the development build of 3868320, and found no new bug. The later commits change the agent's findings, its detection of a hung import and the schedule's guard. CI ran on the same machine (load average 60 to 130 on 32 cores).

Four campaigns at 120 sites (2 real agents) recorded 173,878 calls, 241 versions and 21,585 acknowledged uploads. Two had three replicas. Two had five replicas and two workers,
and shared a seed. There were 166 faults and operator's changes, among them 17 old disks, 19 wiped disks, 13 corrupt disks and 18 wrong clocks. One campaign added 2 restores and 2 overrides.

| Promise | Checks | Alarms |
|---|---|---|
| B1: versions survive, never change, have no gaps | 136,985 | 0 |
| B2: exact upload lists, at most two versions old | 103,675 | 0 |
| B3: acknowledged uploads are resolved | 21,585 | 0 |
| B4: no site goes back | 31,462 | 0 |
| B5: 2% below the previous version | 237 | 0 |
| B12: no upload is merged twice | 18,751 | 0 |
| C5: times despite wrong clocks | 23,455 | 0 |
| C6: hash chain; models on every replica | 1,188 | 0 |
| C7: one upload of a site in a version | 226 | 0 |
| C9: one justified outcome | 32,867 | 0 |
| C10: linearizable reads | 75,192 | 0 |
| C11: 60% quorum | 226 | 0 |
| C12: 2% below the best version | 237 | 0 |
| C13: operator's changes survive, once | 1,160 | 0 |
| C20: a publication within 30 s of a heal | 25 | 1 |
| C27: no_quorum only without a quorum | 16 | 0 |
| C32: errors are JSON | 25,242 | 0 |
| C33: same hash, same receipt | 89,514 | 0 |
| C34: conflicts are real | 962 | 0 |

Both campaigns with five replicas stopped early at the harness's 30 s limit for recovery, after 3 and 7 intervals, and were then audited. No run on an idle machine confirmed the causes below.

- The first raised the C20 alarm. The harness, which also relays all traffic, stalled for 8 to 14 s of every 15 s. The leader published a version 1 s after the heal, from a round sealed before it.
  It then opened and closed rounds on time, but at most 51 sites reported, and the quorum is 72.
- In the second, C20 held. The logs show every node ready within 8 s of the heal, and versions after 5 and 24 s. The harness, stalled for up to half of the time, had not finished polling readiness.

Of the 131 cases, 121 pass, the same nine fail in their set-up, and `live-lag-of-action-off-by-one` differs as before. The adapted copies of the nine were not rerun.

**The 21 cases of `agent` test less than they did on 0.2.0.** Their site no longer adopts its release (also on 1c7819f), so it advises only the baseline.
It adopts it if the task declares the sensors' roles, the setpoint changes in every row, and the learner takes 200 to 300 steps instead of 10. All 21 also pass that way.

Only 54 controls ran: 47 pass, four are among the nine, and `running-agent-never-recovers-lost-directory` differs as before. The other two passed when run again:

- `policy-show-hides-veto-under-hold` waits for a veto. The release is vetoed from the start, so it read the old reason just before `policy show` printed the new one.
- `leader-without-api-links` does not retry a status request, and one got 503 (no contact with a quorum). The nodes' logs were not kept, so the cause is unknown. Four reruns passed.
