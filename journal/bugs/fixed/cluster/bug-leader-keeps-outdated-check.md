# A leader kept an outdated check that the files' digests could not expose

**Found by** the developer of the [rule for ties](bug-leader-yields-to-older-check.md).

**How it showed.** Two of three replicas had an update that scores 200, and the leader's check scored the run with 100. Either one updated replica
was down, or the update only added or removed a file, and each replica had a log with its own name.

**Cause.** The leader stayed in a tie of the digests. No rule on digests can break these ties: a leftover input looks like a log, and two replicas
that differ look the same whichever of them the third agrees with.

**Fix.** In a tie, unless a majority has the leader's files, the replicas score the previous version, or the untrained model of a new task. Scores within 2%
agree, since machines can round differently. The leadership passes to a replica whose score a majority shares. If the scores conflict and a
voter has given none, the run waits.

`leader_with_an_outdated_check_does_not_score_the_run` also failed in one of about 20 runs on an overloaded machine. The code shows a cause, which one
failed call reproduces: the leader kept its check if the only current replica could not lead at that moment, as after a missed ping. It now waits
while that replica gives another score.

| Option | Verdict |
|---|---|
| Wait whenever the digests differ and a replica is silent | Not built. A log would make one replica's failure stop the run. |
| Fail the run in a conflict | Not built. An installation that is in progress would end the night. |
| Compare the scores of every candidate | Not built. It doubles each round's check wherever a scratch file exists, and a noisy command would repeat merges. |

**Open in 0.3.0.** In such a tie, the leader keeps an outdated check that is within 2% on that one model, and differs only on later candidates.
`outdated_check_that_agrees_on_the_previous_version_does_not_gate_the_candidate` is expected to fail. The last option would close it.

**Tests.** `crates/coordinator/tests/cluster/installed_checks.rs`.

**Cost.** Where the replicas' directories differ, scoring the baselines takes at least two more calls, one of them on a follower. With a replica down, an
update on only one of the other two delays the run until the directories are equal or the replica returns. The leader's log names both scores.

## Final fix

All nodes run one [task bundle](../../../decisions/cluster/task-bundle.md), and a majority scores every candidate, beside the leader's call for the parent.
`outdated_simulator_that_agrees_on_the_previous_version_does_not_gate_the_candidate` in `reference_commands.rs` passes.
