# A leader with the new check yielded to a replica with the old one

Cases: `added-check-file-ignored` and `current-leader-yields-to-outdated-check`. **Found by** a tester of the fix of
[the outdated check on a leader](bug-outdated-check-on-leader.md), which caused it. No release had it.

**How it showed.** Two of three replicas had an update, the leader among them. If the update only added a file, or the other updated
replica was down, the outdated replica took over, and gated and released with the old check.

**Cause.** The rank counted only files whose content differs from that of a majority that has answered. In both cases it was a tie,
which the last run's check won.

**Fix.** In a tie, the leader stays if the two differ in a file whose content or absence on the leader can be a majority's, counting
the silent voters. Otherwise it yields if that holds for the other replica, or if the last run used the other's check.

| Option | Verdict |
|---|---|
| Count missing and extra files in the rank | Not built. Two scratch files would outweigh one added input. |
| Prefer the check ID of a majority | Not built. One scratch file on the leader removes that majority. |
| Wait for the silent replica | Not built. With a scratch file, one replica's failure would stop the run. |

**Tests.** The unit tests of `crates/coordinator/src/driver/installed_check.rs`.

**Cost.** With one of three replicas down, a leader whose outdated check no run has used stays. The two that answer then hold the same
digests and history as after an update on the leader and the silent replica. An outdated leader also stays if the update only adds or
removes files, and each updated replica has a file that a majority lacks, such as a log with its own name.
[A comparison of scores](bug-leader-keeps-outdated-check.md) now decides both cases.
