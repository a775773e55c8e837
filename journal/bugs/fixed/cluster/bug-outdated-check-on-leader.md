# A leader with an outdated check released worse versions

Case: `outdated-check-on-leader`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** Only the leader had an old check.sh, as a rebuilt node can. Versions that scored 100 after 200 on the current check
were published and released.

**Cause.** Only task.toml was compared across the replicas, and the ledger accepts baselines with any `check_id`.

**Fix.** A leader whose check ID is not the run's scores the baselines, so that step now first fetches the other replicas' file digests.
The leadership passes to a replica that ranks better and can run its check. In this order, a replica ranks worse if it has another task,
if runs have used its check but later another replica's, and for each file whose content differs from a majority's. [Ties](bug-leader-yields-to-older-check.md) have their own rule.

| Option | Verdict |
|---|---|
| Refuse a run while the IDs differ, as for task.toml | Not built. The ID covers logs and scratch files, which differ on healthy clusters. |
| Compare only the files that the command names | Not built. It misses an outdated module. |
| Compare the replicas' scores of one policy | Not built. Two checks can agree on the parent and differ on a candidate. |

**Limit.** A majority with the same check that no run has used counts as a new installation.

**Test.** `leader_with_an_outdated_check_does_not_score_the_run`.

**Cost.** Each run with a command makes one request to each replica, and waits up to 5 s for a hung one. A scratch file that is part of the installed
directory can cause a few changes of the leader. An edit on a minority of the replicas has no effect while the others are reachable.
