# The sites witness an outage of the archive

## Problem

An unreachable archive cannot record that it is behind. A recovery from it continues the version numbers once over half of the archived sites have reported nothing later. That rested on the
round's quorum of 60%, but [suspensions](../../bugs/fixed/cluster/bug-suspended-sites-reuse-version-number.md) change the quorum's sites, and an
[initial version](../../bugs/fixed/cluster/bug-initial-version-number-after-stale-archive.md) has no quorum.

The recovery's inputs are the same with and without the lost run. So either every recovery beside a silent site skips the numbers, or such a run must not publish.

## Decision

- **The ledger knows of the outage.** The leader appends `BeginArchiveOutage` directly before the entry that suspends the archive, and `EndArchiveOutage` before the one that resumes it.
- **Half of one task's archived sites must store a later decision** before an initial version or a round. Every majority of a recovery then has one of them. The start of the run is such a decision,
  and a poll's cursor proves it, so suspended sites count, and agents need no change. Each node proposes its witnesses in batches.
- **The archive's end is uncertain,** since a segment can arrive without its reply. It is between the leader's applied state and the command. A site whose entry changed in between counts against
  the witnesses until it confirms, and never for them.
- **An archive with an active run needs no witness,** since it never counts as complete. So an outage during a night delays nothing. The same now holds after an experiment, since the next start publishes a copy.
- **A run without witnesses fails after the quorum timeout,** and names the remedies.
- **An experiment is [announced](../../bugs/fixed/cluster/bug-experiment-version-number-after-stale-archive.md) by a decision of its own,** since its start publishes a version. The announcement counts like an active run.
- **One query decides whether an archive is complete:** `find_incompleteness`. It accepts only an archive after which every cluster has demanded witnesses. It rejects one
  [of release 0.4.0](../../bugs/fixed/cluster/bug-upgrade-during-outage-reuses-version-number.md), and one that a recovery from another source has followed.
- **A recovery from a complete archive [begins an outage](../../bugs/fixed/cluster/bug-outage-during-recovery-reuses-version-number.md),** which ends when the new epoch has written to the archive. The cluster directory
  records that recovery in `complete-recovery.json`, so that a repeated one is complete too. Without the file, the numbers skip.
- **[A copy](../../bugs/fixed/cluster/bug-archive-copy-counts-as-complete.md) counts as a backup.** The seal must appear at the URL that the nodes use.

## Options

| Option | Verdict |
|---|---|
| Skip the numbers beside any silent site | Safe, but a fleet of thousands always has one, so every recovery would leave a gap and wait for every replica. |
| Count uploads as the proof | It needs no new command, but an initial version precedes them, and suspended sites send none. The loss of the archive alone would stop such nights. |
| Count cursors in the leader's heartbeats | The planner could wait, but `apply` could not refuse a command that was proposed before the outage. |
| Publish under other numbers during the outage | A gap in a working cluster, and a recovery would then give its sites older versions. |
| Refuse suspensions during an outage | Earlier suspensions have the same effect, and a stolen key must be revocable at any time. |
| Accept an archive only for the directly following epoch, as 0.4.0 did | Safe, but it brings back the [gap after a repeated command](../../bugs/fixed/cluster/bug-repeated-recover-distrusts-current-archive.md). |
| Demand witnesses after every recovery | A backup does not know which sites the archive lists. |
| Demand witnesses at the upgrade | The ledger does not know where the archive ends, and 0.4.0 may have published already. |

## Evidence

`pessimist-cluster-sim chain --archive --versions 2 --recoveries 1 --roster-changes 1` has no violation, and fails with the flaws `no-outage-witnesses` and `single-outage-witness`. A test of the real ledger tries each set
of witnesses among five sites with each set of reporting sites, five changes at the failure, and both ends of the archive.
With `--versions 1 --recoveries 2`, the model fails only with `no-next-epoch-check`, `no-recovery-witnesses` or `early-copy`, and with `--outage-before-upgrade` only with `no-ledger-version-check`.

## Costs and limits

- An upload costs nothing more. A poll and the opening of a round read one absent row. An outage between two runs writes one row for each site, once.
- A night stops if the archive and over half of each task's sites are unreachable together, even if the operator suspends those sites.
- `archive detach` ends the wait, since a cluster must survive the loss of both for good. An archive that was unreachable then cannot know it, and has no witnesses.
- A recovery that skips [defers its copy](../../bugs/fixed/cluster/bug-site-with-skipped-copy-never-trains.md) until it has witnesses.
- An outage that began under an unreleased build with ledger version 6, before these rules, has no witnesses.
- Once a witness has revealed the outage, the archive has the guarantees of a backup, with their assumption about the last enrolments.

## Wrong guesses

The first design gated only the driver's commands. But `StartRun` itself publishes a copy for an experiment and after one, and no decision preceded it that a site could witness.

An outage during a recovery seemed to need no witnesses, since such an archive is never complete. But the archive may lack the recovery's start, and a report stores no decision at the site.
