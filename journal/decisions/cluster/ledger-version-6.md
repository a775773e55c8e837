# Ledger version 6: one encoding of each value, and equal replicas before an upgrade

## Problem

Replicas stop at different entries, and the new build applies the rest. Each build wrote its own newest format, so one value had different bytes on different replicas. The chain of decisions and the
history files hash those bytes. The upgrade to 0.4.0 thus forked the ledger in 5 of 5 trials with a lagging replica. Each new field also needed a new version, and so another such upgrade.

## The encoding

| Option | Result |
|---|---|
| Write in the format of the ledger's version | Rejected on paper. `recover` writes fields of version 5 into older ledgers, and agents of 0.4.0 could not read statements in format 6. Each later field needs a version |
| Decode and encode each row again before hashing it | Rejected on paper. It needs the type of each table, also for rows inside rows, and changes the hashes that sites hold |
| A self-describing format | Rejected on paper. It has the same transition, and larger rows |
| New fields in a tagged list before the positional body, and format 5 while that list is empty | Chosen |

A value that 0.4.0 could write keeps its bytes for good, and any other has one encoding. A hash of the bytes is therefore one of the value. A build stops at a tag that it lacks.
A new rule needs no version either if it depends on a new field of its command.

## Ledgers that differ already

The first plan was to rewrite old rows at the upgrade. It does not suffice: forked replicas also disagree on which rounds have moved to history files.

| Option | Result |
|---|---|
| Recompute the chain on each replica | Rejected on paper. The earlier heads are not stored, and a shorter new chain would lose to the old one in a recovery |
| A replica with another digest takes a snapshot | Rejected on paper. If the leader is the odd one, a majority must give up its state |
| The leader sends all its rows through the log | Chosen |

Each replica stages only the rows that differ, and writes them in one entry. Any other command cancels the attempt, so a change of the leader cannot mix two ledgers. A replica that is down gets
the same entries later. Either side of a fork is complete, since a replica that refused a move has kept the rows. No node proposes another command meanwhile.

It costs one pass of the ledger through the log. With 100,000 registered sites (a ledger file of 68 MiB), an archive and one replica down, the first request was answered 5.0 s after the start.
An audit then took 2.3 s when idle, and 2.3 to 4.3 s during a run, without a warning. Each is one trial of the dev profile on a busy machine.

## The sites' chains

A site can hold the other side's hash, which stopped the cluster. If the first checkpoint has rows from before version 5, the upgrade therefore accepts any hash for the decisions so far, and ends
a stop that names one of them. The site then replaces its records. Collecting each replica's hashes instead would fail while the odd replica is down.

The cost: such a cluster can no longer detect one history. In it, a majority returned to old disks under 0.4.0, and made as many decisions again before any site showed its chain. A site with a higher index still stops the cluster.

## The audit

Each replica hashes each table of one snapshot, and a difference at the same log index is a violation. A command that makes all replicas hash at one index was rejected, since it would block the log for a whole scan, and a viewer
cannot propose it. Under load, the audit asks again for up to 20 s, and names the tables that were never equal in a warning.
