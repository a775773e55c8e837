# Standbys and zones

## Problem

A dead replica left the cluster without tolerance until an operator replaced it, and a reboot beside it waited for its report. Nodes
knew nothing of the data centres that they share. A learner's copy counted toward f+1, so both copies of an upload could be in a zone that held one replica of three.

## Standbys

A standby is a Raft learner with the configuration, keys and files of a replica. Only the membership assigns the role, so a replaced replica that
returns with its own, an old or an empty disk becomes a standby, and cannot vote its way back in.

| Option | Verdict |
|---|---|
| Promote a worker, as Consul promotes a non-voter | Rejected. A worker has neither the issuing key nor the models, and an operator chose that |
| Add the standby, then remove the dead replica | Rejected. Four voters with a dead one need all three others, including the newest. A removal is also final, so a long reboot would need an operator |
| One joint change from standby to voter | Rejected as unsafe. A recovery must hear every node that is a voter in some log, and a leader can lose the entry with its disk. Waiting for every standby instead would make the replaced replica block reboots again |
| Swap the two roles, then the ordinary promotion | Chosen |

The swap changes no voter. It turns the standby into a replica that awaits its promotion, which the [recovery rules](restart-recovery.md) and their model
already cover. The promotion verifies the blobs, and its joint change drops one voter that has the role of a standby. All state is in the membership, so any leader
continues. If the successor dies in between, it is a dead replica like any other, and the next swap picks another standby or the former voter.

A wrong replacement costs one verification of the models, so the delay is only 30 s. The standby must have been ready for as long, which keeps the
end of an outage from replacing whichever replica recovers last.

## Zones

The first design stored zones in the ledger and checked each blob against them. That proves nothing new: a majority of the voters always has a member
outside a zone that holds a minority. Requiring two zones would also stop a cluster of two zones when the smaller one fails. So:

- Only voters' copies count.
- The zone travels in the pings, and orders the candidates. Copies span two zones also where one zone has a majority, unless the other does not respond.
- The leader picks the standby whose zone has the fewest replicas, and swaps healthy nodes too if that lowers the count. A replacement in a shared zone is thus undone when the lost zone returns.

## Results

Real processes on one machine, with three or six agents.

| Fault | Result |
|---|---|
| The leader loses power beside a standby, three times | Replaced after 30.4 to 30.6 s. No round was refused |
| Two of five replicas, the leader's zone, are killed once and paused twice | All 50 rounds were published: 20.3, 10.3 and 8.0 s, against 14.6, 15.5 and 7.3 s just before |
| No fault, and two of three replicas share a zone | All 68 uploads had a copy in the other zone |

**Tests.** `test_standby.py`, and `tests/standby.rs` of the consensus crate for old and empty disks.
A script also ran 40 rounds of random faults on three replicas and two standbys: a voter dies, one to four more nodes are killed or lose power around the swap, and one
disk is emptied or rolled back. They caused 47 swaps. No version changed or disappeared, the roles always settled, and `audit` passed.
