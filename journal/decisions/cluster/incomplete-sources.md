# No source of a recovery is assumed to be complete

## Problem

Testers of 0.4.0 lost data in eight ways through one assumption: that the source, or the state restored from it, was the whole truth. An archive that was behind looked current,
files were left in an archive that nobody read again, and a change during a recovery carried the backup's stale fields along.

## Decision

- **`recover` writes every file.** It seals an archive only after it has read all of it.
- **Every replica is asked.** With a complete source, the recovery waits 20 s, and a later replica offers its states by itself. With any other, it waits without a limit.
- **An archive is complete only if no run was active.** A later run needs [witnesses](archive-outage-witnesses.md), of which at least one reports. The next version of an active run needs no further site.
- **A change of a site is stored as what it sets:** the status, the key, or both. The other part comes from the returned entry.
- **Each epoch records the log position of its source.** That orders two histories whose difference is no decision, for `backup` and for the choice of an archived epoch.
- **A backup or a disk gets a new attachment,** since it cannot know whether its key has been replaced.

## Options

| Option | Verdict |
|---|---|
| Keep the lazy fetch, and end the recovery when f+1 disks have every file | The same wait, but with a second path for detached and copied archives, and withdrawals would wait too. |
| Always skip numbers beside a silent site | A fleet of thousands always has one, so every recovery would leave a gap. |
| Tell over half of the sites of a suspension before the next version | The publication can be in the log before the archive fails, so serving would have to wait as well. Built later, [for the runs that start after the failure](archive-outage-witnesses.md). |
| Always wait for every replica | The loss of one zone for good would block a recovery that 0.4.0 completed. |
| Refuse changes of sites during a recovery | A stolen key must be revocable at any time. |
| List the receipts and changes in a backup's header | It would leak site names, and miss the next kind of record. The position covers all, but also counts entries that change nothing. |

## What went wrong

- The first rule for a site's change took an enrolment's status as the administrator's. But an enrolment inherits the backup's suspension, which the lost history may have ended.
  The test now compares all sequences of up to two lost and two new changes with the same changes in a cluster that lost nothing.
- The rule that an archive is complete only for the next epoch guarded against an epoch in between. Its removal assumed that such an epoch is in the archive, or that its reporting sites have its records. Neither need hold, so [it now needs witnesses](archive-outage-witnesses.md), or the rule applies.
