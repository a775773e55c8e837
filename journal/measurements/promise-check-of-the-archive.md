# The promises, checked on the archive, standbys and segments

A tester who wrote none of the code read it, and then ran 44 directed scenarios and the fault test's recorder and checkers on development builds. The figures are for
9042e4dd unless they name another commit. Other work kept the load of the 32 cores between 80 and 350, and most runs had the idle scheduling class, so the times are upper bounds.
The directed scenarios have three real agents, and a directory or SeaweedFS as the archive.

## Bugs found

Directed scenarios found all of these, and random faults none. One was fixed later: [an earlier copy of `root` refused the sites](../bugs/fixed/cluster/bug-outdated-root-refuses-sites.md). The others pass on 9042e4dd.

| Fault | Effect before the fix |
|---|---|
| The archive returns as an earlier copy after a power loss, and one replica boots 10 s late | Three versions and a withdrawal were erased from three intact disks |
| An emptied archive is refilled, and then gets its lost objects back | `status` called it current, and `recover --verify` passed with version 10 of 12 |
| The archive can be read, but not written | It was never suspended, so nothing committed |
| Each reply of the archive takes 1 s or 3 s | A round took 17 s or more instead of 0.5 s, and no node reported it |
| A replica returns empty, or after a rebuild, while the archive is lost | Three running replicas waited without end |
| The archive returns empty beside a dead replica | The majority waited without end |
| A memory snapshot and a replica that a standby had replaced elect a leader | The current disks joined it, or after the first fix waited for it, without end |
| A rebooted replica returns after a rebuild, while another is silent | It never rejoined |
| An old disk boots beside a dead replica, and uploads are lost | The round waited for its quorum timeout of 15 minutes |

## Recorded histories

| Faults | Seeds | Sites | Faults | Requests | Acknowledged uploads | Versions | Violations |
|---|---|---|---|---|---|---|---|
| Overlapping reboots, pauses and partitions, with a lost, empty or old archive, or an old or empty disk | 9102, 9103 | 30 | 20 | 47,673 | 5,039 | 179 | 0 |
| Wiped, old, corrupt, full and failing disks with segments, and no archive | 9104, 9105 | 120 | 24 | 109,618 | 15,013 | 135 | 0 |
| Loss of the archive or of all replicas, memory snapshots, and silences | 9106, 9107 | 120 | 12 | 79,628 | 8,291 | 81 | 0 |
| The first 28 faults of the default campaign | 9200, 9201 | 40 | 56 | 53,355 | 8,043 | 199 | 0 |

On the two builds before it, two campaigns passed and six failed. None of the six had a lost, changed or stale answer.

- Seeds 9102, 9103, 9200 and 9201 missed a deadline within the same 40 s, in which the recording clients stalled for up to 5 s and nodes found loopback slow. One audit was then incomplete. The table repeats these seeds, the first two with more sites and fewer faults.
- Seed 9301 reported unready nodes during `stall_fsync`, and in seed 9300 `reboot_after_full_pool` caused a write error on only one replica. The cause of neither was established, and neither seed was repeated. `stall_fsync` passed in seeds 9104 and 9105.

## Promises

| Promise | Result |
|---|---|
| P1 to P5 | No violation in the histories above, all with a reference command |
| Destroying all replicas loses no version, receipt, release, withdrawal or revocation | Held, twice in a row on S3, after a rotation with only a current `root`, and for data of 0.3.0. A round was published 1 to 18 s after the start of `recover`, with no gap |
| A sealed archive stops the earlier cluster, and a second cluster cannot use it | Held. 88 runs of `recover --verify` passed during compactions |
| The archive's cost for a round of 12 sites | 0.95 to 1.17 s without it, 0.87 to 1.91 s at 0 ms, and 1.58 to 2.95 s at 50 ms (three runs) |
| One old or empty disk loses nothing | Held with and without an archive, also after a swap. Reverted disks without an archive stop the cluster once a site connects |
| With an archive, a memory snapshot loses nothing | Held if the archive was current at the snapshot. See the limits below |
| No gap over 10 s under independent reboots | The longest gaps with three and five replicas were 6.2 and 8.6 s (5197817c, seeds 93 and 95, 420 s). Seeds 9105 and 9107, of 200 s, gave **13.7 and 16.6 s** at a load near 190, and 5.7 and 6.5 s at 20 to 70 on a later build |
| Losing the archive costs at most 30 s | 7 to 16 s for one that is silent, read-only or slow, or whose writes time out and succeed |
| A standby replaces a dead replica | 3.6 to 4.3 s with a delay of 3 s, for all three replicas in turn |
| A night finishes without a minority's zone | 40 of 40 rounds, with a gap of 1.6 s |
| A leader's slow disk costs at most 15 s | Under 3 s for fsyncs of 40 ms to 7 s. With 1 s and a directory archive, whose writes the fault also delays: 4.0 to 4.8 s in four runs, and **20.2 s** in a fifth |
| Lost large packets cost at most 15 s | The project's test passes. The cost was not measured |

With one old disk beside a dead replica, rounds resume after 22 s if an upload was lost, and after 19 s behind a long history.

## The repetition on 4b165410

After the last fix, with new seeds from 9700: six campaigns on three and five replicas had 56 faults, 50,247 acknowledged uploads and no violation.
41 directed scenarios passed, and three reproduced the limits below. Under independent reboots for 420 s, the longest gaps were 3.8 s with three replicas and 2.8 s with five.

## Limits that were reproduced

The documents state these.

- The archive is unreachable, one site sees a version, and all replicas are lost. If that site is late for the recovery, the version's number gets a second hash.
- A memory snapshot from before the attachment, beside a replica that was down during it, loses later versions.
- Disks or memory from a time when the archive was behind give stale reads until the leader has listed the archive. There was one such reply in each of two scenarios.

Not checked: the fleet check, a real power loss, NFS, Amazon's S3, stolen keys, and faults 29 to 80 of the default campaign, except those above.

## Changed and deleted tests

| Test | Verdict |
|---|---|
| The fault test's silences, cut from 20 and 30 s to at most 6 s | **Weaker, and restored.** They no longer outlasted a call's timeout, or the wait for an upload's last holder. The restored ones pass, also in seeds 9400 and 9401 |
| `test_run_continues_when_an_old_disk_boots_beside_a_dead_replica` with a quorum timeout of 40 s | **Weaker, and restored.** It hid the last bug above |
| `test_restore_recovers_the_uploads_after_the_backup`, deleted | **Weaker.** Its site did report, so a backup's recovery could return its receipts. Only a silent site's are undecidable; the rest is a feature that was not built |
| `exclusion.rs`, the waivers' tests, and the stage model | Accepted. The mechanisms are gone, and `old_disks.rs` runs their histories. Reboots beside a dead replica now need an archive to continue, which 0.3.0 did without one |
| The expected failures for a memory snapshot, a reboot beside a silent replica, the last replica, and two unknown enrolments | Accepted as limits without an archive. In each file, the two histories do leave the same state. Each has a passing test with an archive |
| The archive's model, which permits no suspension after a memory snapshot's fork | Narrower. It says nothing about old state together with an unreachable archive |
| `test_withdrawal_survives_a_recovery_together_with_an_earlier_copy_of_the_site`, with a second site | Weaker, as declared. The case with one site is undecidable, but holding every rebooted site would be safe, so the limit is a choice |
| The withdrawal at a site without `decisions.bin` | Accepted. A fixture of 0.3.0 now requires its return. In the unsigned case the release is only withheld, so plants that run it continue |
| `few_slow_sites_at_most_double_the_night` | Weaker, as declared: the bound needs a finish-by time |
| `test_commits_continue_on_full_volumes[btrfs-snapshot]` | Accepted as a limit. No byte can be made durable there |
| Tests that read uploads from segments | As strict. `corrupt_blobs` flips one bit in each file, and so damages fewer uploads than before |
| The plant checker's excuses for a missing lease or policy | Accepted. Each needs an earlier request that undid the version, and has a planted violation |
| Clocks, rotations, late sites, restored tasks and `test_surviving_disks.py` | Stricter: expected failures became assertions |

The other limits in the recovery's fixed bugs were read, and their histories hold.

Replicas now offer their replaced states to a recovery. One case was read but not run: two such states continue the source differently, and the first offered has an uncommitted record.
The other then adds only its restrictions, so a confirmed release or enrolment that no site has stored is lost. `--other-disk` avoids that.
