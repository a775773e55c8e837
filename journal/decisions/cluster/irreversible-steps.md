# Silence permits no step that cannot be undone

## Problem

`recover` took an unreachable cluster for a lost one, and sealed its archive for good. A rotation took a silent cluster for one in the root's last epoch. `--abandon` left no trace of the epoch
that it gave up, so the next rotation, recovery and replica each chose that epoch again.

## Decision

- **The seal can be undone.** A lost cluster is silent, so `recover` must accept silence. `--abandon` therefore deletes the seal, unless a later epoch has finished its recovery, and the leader waits for that.
- **The guard asks every running node,** through the same proxy as all other commands. A ready node that returns no status is an error.
- **`root/abandoned-epochs.txt` lists the abandoned epochs.** A rotation does not continue them, and a recovery neither reads nor reuses them.
- **One rename decides an abandonment.** Whoever takes the directory's lock completes it, as after an interrupted rotation.
- **A replica follows its credentials back** if its recovery is unfinished. The state of a finished one can have decisions, so it stays until an earlier cluster with a leader admits the node.

## Options

| Option | Verdict |
|---|---|
| Mark an abandoned epoch in the archive | It also serves an outdated copy of the root. But after a recovery from a backup, the operator's machine may have no access to the archive. |
| Only compare the epochs' contents | Used too, for an outdated root. It cannot tell a forced recovery that was abandoned from one beside which the earlier cluster still ran. |
| Take the epoch that was written last | An earlier cluster that still runs would hide its successor. |
| Let the recovered replicas seal the archive | The earlier cluster could confirm changes between the download and their start. |
| Let a rotation without an answer keep the authority's epoch | With an outdated `authority` beside a current root, it would issue keys that the sites refuse. |

## What went wrong

`--abandon` first required a ready node of the earlier cluster. A cluster that restarts beside its sealed archive never becomes ready, so a running majority suffices in that case.
