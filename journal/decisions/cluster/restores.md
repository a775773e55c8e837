# What a restore may state, and what a backup must hold

This describes release 0.3.0. The [decision log](decision-log.md) has replaced all of it but the handling of pending uploads.

## Uploads that were pending in the restored state

Three restores on separate machines listed 137 uploads as `rejected: run_finished` whose sites had been told `merged`.
The restore cancelled the run, and with it everything pending.

| Option | Verdict |
|---|---|
| Delete those records | It loses receipts that the backup has, which P3's checker rightly refuses. |
| A new status or reason | An agent of 85c7974 cannot parse its poll, and would not return its history. |
| Sites keep every upload list | Verifiable, but the traffic grows with the square of the site count. |
| Keep them pending, and let each site return the outcome that it was told | Chosen. A site can misstate only its own upload, within the three versions that could merge it. |

An outcome that no site returns becomes `run_finished` only if no lost version can have merged the upload. Otherwise it is
`bytes_lost`, which is true of every upload in a backup, with a detail that says so.

During a restore a poll without `highest_seen` gets no version. Refusing it would keep a site without a history from
reporting, and the restore from ending. I first hid the release too, and two fault campaigns reported release 0 after
release 1: an absent release reads as "no policy". It is served again, and agents ignore it until the restore ends.

## The cluster's keys

Backups omitted the authority's key on purpose, and the docs asked for a separate copy of the `cluster` directory. A user
who missed that sentence could restore nothing that the sites would trust. The backup was already secret, since it holds
the key that signs manifests. It now holds the authority and the task directory. It holds no certificates, which would
expire: `cluster create --from-backup` issues them.

## A site

The backup takes the whole data directory instead of a list of files, so a later state file cannot be forgotten. It is one
ZIP file, because one rename replaces it and its checksums find a damaged stick before anything is extracted.

A lost directory used to drop the hold and the column consent. The agent cannot tell a lost directory from a first start
by looking at it, and a marker beside the key would miss an old copy and a new enrolment. The cluster's last upload for
the site decides: the outbox is fsynced before each transfer, so an upload that is in neither the history nor the outbox
came from another disk. The agent then holds releases, and takes the consent from that upload's task. It keeps training,
since stopping could cost the alliance its quorum. A site that never uploaded is covered by
[a marker](../../bugs/fixed/site/bug-outdated-site-directory-runs-policy.md).

A restore does not hold by itself: a current backup then loses nothing, and one that predates an upload is detected as above.
A hold between the backup and the next upload is lost, which `restore` says.

## A held site that misses a rollback

The agent compared the installed version with the last one that it had seen, so it missed the first of two rollbacks.
Comparing release numbers fixes that case, but not a rollback or withdrawal followed by a new release while the site is
offline: the poll shows only the last release. Each poll therefore lists
[all undone releases](../../bugs/fixed/learner/bug-undone-policy-keeps-running.md).

## Two agents with one key

Each agent draws a number at its start. After a restart the earlier number never returns, apart from a delayed heartbeat,
so three returns within a minute of each other mean that two agents run. Refusing one was not built: the cluster
cannot tell the original from the copy.
