# A policy acts only under a lease

## The problem

In 0.3.0 a policy acted unless a file forbade it, so every lost write permitted it. Each fix added a copy of that file beside the credentials, an ID to
tell the copies' owners apart, or a lock for disks that take no write. Seven modules did nothing else, and five bugs stayed open: earlier copies of both
directories, a read-only disk with a killed agent, a flag on a full disk, a revoked site, and the default of `shared_columns`. In each, two
histories leave the same files, so no further file could fix it.

## The design

- **Permission is in memory, and restrictions are everywhere.** Each poll returns a lease, which the agent writes to `/dev/shm` with the boot's ID and
  `CLOCK_BOOTTIME`. `state.json` keeps the last answer too, but only to keep undone files from being derived again after a reboot.
- **The cluster decides about releases.** The site names its stored releases, and the lease lists the manifest hashes that may act. The check reads the hash from the
  policy file itself, so a copy of that file alone is covered. The site keeps no history of releases.
- **A version is permitted, undone or unknown.** It is undone if a poll named it and the lease omits it, or if a later release is a withdrawal. Only that, a revocation and the
  plant's own withdrawal remove a file. An unknown version does not act, and the next poll names it without waiting.
- **A lease and a hold name their cluster and site,** from the history's header, or from the credentials while the disk is unmounted. The directory still has the path, so a copy of
  the site grants nothing to the original. An agent's start and a withdrawal end the site's leases under all other paths. Each account writes its own directory, and the newest file counts.
- **The ledger stores the plant's hold,** with a sequence number. `policy` commands send it themselves, and each poll repeats it, which also repairs a restored ledger.
- **The files follow the state.** One function lists the differences, and the agent and the commands both apply it.
- **A missing state file holds releases.** The agent does not create it, since it cannot tell a lost directory from an empty mount point. The exception is a site for
  which the ledger has neither a hold nor an upload.
- **Consent is only what site.toml lists.** `enrol`, `local` and the upgrade write the list.

## Options that were rejected

| Option | Why not |
|---|---|
| A signed lease on disk | An earlier copy stays valid until it expires |
| A lease that lists every permitted release | It grows by one hash a night |
| A lease that covers only what the request named | A release that is installed during the long poll is missing from its reply. So the three newest are always covered |
| A lease named only after the site's identity | A restored copy of the site in a drill would grant the original a lease, and its `resume` would end the original's hold |
| Readers that search `/dev/shm` for the site's newest lease | Each of n hosted sites would list n directories every second. The writer searches instead, once |
| A lease that lists the undone versions | It grows with each rollback, and needs a new field. The site knows which releases it named |
| A lease named after a random ID in the state file | A backup from before a data loss has the earlier ID, whose lease no agent ends |
| A lease named after the resolved path | A link that points to an empty mount point for a while leaves the earlier lease valid. Only the parent is resolved |
| One lease directory for all accounts | After `chown`, the service could neither write nor remove the lease of the agent that was started by hand. The name now has the owner |
| A sequence number that counts every local command | Two offline `hold` commands on an earlier copy would outrank a confirmed withdrawal. All changes between two confirmations now share one number |
| Only `enrol` creates the state file | A lost disk would need a new token. `policy resume` is the engineer's confirmation instead |
| A hold whenever the ledger has an upload that the directory lacks | Its reason was a lost withdrawal or flag, which the ledger now has |
| A flag as soon as a round finds it | Early rounds flag sites that the last one clears, and each change restarts the trust region. A run's result applies at its end |

## Costs and limits

- A site that reboots during a cluster outage runs its own controller until contact. Each site commits one hold at its first poll.
- A deleted directory is no longer rebuilt from the running agent's memory. It needs `policy resume`.
- An earlier copy of the directory still has earlier budgets of the supervisor. Nothing detects that now.
- A withdrawal that the cluster has not confirmed, followed by a reboot onto an earlier copy, leaves no trace. The command warns of it.
- Only [a file in `data_directory`](../../bugs/fixed/site/bug-lease-of-earlier-owner-returns.md) ends the lease of an earlier owner, so a copy from before the change of owner brings that lease back.
- A [recovery together with an earlier copy of the site](../../bugs/fixed/site/bug-recovery-and-site-copy-lose-hold.md) loses a hold that no witness has stored.
- No lease stops a program that reads `policy.onnx` itself.
- A site that a restore has lost gets the same refusal as a revoked one, so it also ends its policy until it enrols again.
