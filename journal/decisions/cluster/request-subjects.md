# The subjects of a request

## Problem

A [request](operator-changes.md) is refused if its subject has changed since its sender's revision. A command had at most one subject, in its own task, and a wildcard gave none to a new command.
Testers found four ways in which a delayed or duplicated request undid an acknowledged change.

## Options

| Option | Result |
|---|---|
| One revision for the whole cluster | Rejected on paper. Each enrolment would refuse every concurrent request |
| Track the keys that each handler reads and writes | Rejected on paper. Every round writes the state's row and the sites' rows |
| Each command lists what it writes and what it reads, in a match without a wildcard | Chosen |

A site's subjects count in all tasks. A removal reads every subject of its task, and every request to a further task reads that task's removal, since a task that is created again has the same ID.
A request with several commands derives an ID for each.

The cluster's own rollback is not refused after a later hold or resume: the alarm still concerns the candidate, which the release number names. Its promotion outdates no request, so that it cannot refuse a hold.

## What the test of all pairs found

The first version gave the registration of sites only read subjects. A delayed suspension then applied to a site that had been registered since.
`RegisterSites` now records each site that it adds.

## Cost

A request is refused in more races, such as `releases create` beside a change of the staging. Its sender reads the status and repeats it.
