# Restarting beside a silent replica

The [archive](archive.md) has replaced the exclusions and waivers of this entry. Commit 78eb645a is the last with both.

## Problem

With one of three replicas dead, a restart of another stopped the night: it waited for the reports of all voters
([restart-recovery.md](restart-recovery.md)). On separate machines this gave rounds of 106 s and 31 s, ended by hand.

## Options

| Option | Outcome |
|---|---|
| Trust a clean-shutdown marker | Rejected on paper: an old disk has one too, and a power loss has none. |
| Demote the silent replica to a Raft learner | Rejected on paper. With two voters, one wiped disk blocks the cluster for good, even after the third returns. Today that repairs itself. |
| A log entry that excludes it | Rejected on paper. The entry that readmits it must reach *both* others, which a Raft commit does not ensure, and the previous release could not decode either entry. |
| A running replica vouches from memory | It does not cover a power loss of both. I took it for safe, which was [wrong](runtime-record.md). |
| **A stored exclusion on each remaining replica** | Chosen. The membership and the number of copies do not change. |

Each remaining replica stops exchanging Raft messages with the silent one. It stores that fact once its partners block
too, and its own vote and log cover theirs. If all of them report a stored exclusion, at least one disk is current, and
that disk proves that nobody has talked to the silent replica since. Readmission reverses the order: first every partner
deletes its record, and only then does any of them unblock. The reports gained two trailing fields, which the previous
release ignores.

## Cost

If the excluded replica returns after a partner has died, the two that run wait, although they are a majority. No rule
can avoid that: were they to continue, the survivor could come back with its old disk, meet the dead partner, and lose
their entries. So only silences of 20 s start an exclusion, and only when the others have no spare replica left.
`nodes resume-without` ends either wait. It is equivalent to starting an empty replica at the missing address, which was
the remedy before, and needs no machine there.

## Model check

`pessimist-cluster-sim recovery --exclusion` lets the majority exclude and readmit at any time. It adds restarts with an
intact disk, since those forget the stage that is only in memory. No size below has a violation.

| Replicas, candidacies, entries | Concurrent recoveries | States |
|---|---|---|
| 3, 1, 2 | 3 | 1,785,004 |
| 3, 2, 1 | 3 | 29,202,275 |
| 3, 2, 2 | 1 | 18,459,505 |
| 5, 1, 1 | 2 | 14,246,818 |
| 5, 1, 1 | 3 | not finished in 15 minutes |

Each of five weakened rules loses a committed entry within 14 steps. The first model had 3,185,606 states at 3, 1, 1.
Reading the partners' reports as early as possible, and dropping two fields, gave 497,428 (measured together). Sorting
the recoveries gave 98,704.

## On processes

One run on loopback, with the third replica paused so that every call to it times out. The exclusion was stored after
20.5 s. From SIGKILL to the next publication took 10.4 s and 7.2 s for one replica, and 14.8 s for both. Much of that is
polls that wait 2 s for the paused replica. They were kept, because that poll is how a node learns of a newer epoch.

## A stop just after the readmission

With five replicas, a test once ended with the leader not replicating to a returned voter. By reading, the last voter to enter `Ending` reads
its partners 100 ms later. In that time another voter can readmit the minority, let it become ready, and be stopped, which leaves the first waiting for
its report. A voter now waits 500 ms between seeing all releases and readmitting. This changes timing only. A voter that dies before its
partners have read its release still causes the documented wait. [runtime-record.md](runtime-record.md) has since replaced this wait and the 20 s.
