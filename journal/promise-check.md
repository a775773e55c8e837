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
| With the trigger | 121 | 9 | `live-lag-of-action-off-by-one` ([explained](bug-live-differs-from-shadow.md)) |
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
| dea81ad | 6 at 120 sites | 618,571 | 699 | 104,655 | 107, with 30 old disks | B1 to B5, B12 and the checked promises of the cluster, the agent and the operator held. One alarm was [a known wait](bug-majority-waits-after-reboot.md), and ten came from an outdated rule for O21 |
| 1c7819f | 3 at 120 sites, 5 at 20 | 303,192 | 1,434 | 41,922 | 618, with 7 restores, wrong clocks and upgrades from 85c7974 and 9dd7eef | B1 to B5, B12, C6, C7, C9 to C13, C20, C27 and C32 to C34 held. [C5 failed once](bug-rejoining-replica-has-two-clocks.md) |
