# Who changed what

## Problem

With two operators, nothing named the one who withdrew or rolled back a release: not the ledger, a page or a log. The
pages also derived a round's missing sites from the sites' current status, so a suspension erased them.

## Options

Only the chosen one was built.

| Option | Verdict |
|---|---|
| An `operator` field in releases, runs, sites and the schedule | A hold or a status keeps only its last author, and sites would receive the names in each poll. |
| A log line on the answering node | It is lost with the node. Kept as well, since it is the only record during a rolling upgrade. |
| A second log entry after the change | A crash between the two loses the name. |
| A `ByOperator` wrapper, applied in the same entry | Chosen. |

The record is written only if the command changed the state. Otherwise a second operator's `runs cancel` of a finished
run would name the wrong person.

Membership entries belong to Raft and cannot carry the wrapper, and a node that removed itself can commit nothing more.
Those requests are recorded beforehand, as "asked to". `nodes resume-without` runs without a quorum, so each node that
accepted it commits the record when it can; the record is lost if all of them restart first. A restore uses a node's
key, so its record has the login name, which nothing authenticates.

## Old builds

The wrapper and `missing_sites` start with ledger version 3, after the last node is upgraded. Before that, operators'
commands are proposed unwrapped instead of being refused, because a withdrawal must work at any time.
`rules_of_version_2_are_unchanged` has the store's hash from 85c7974's own code.

The first rolling upgrade from that binary under faults (seeds 700 and 701) found two differences that no unit test had.
A new node served an old round with `missing_sites: null`, so a closed round changed between nodes; the key is now omitted.
And valid uploads that arrived after the switch were rejected as `malformed` against the new layout, instead of `run_finished`.

Models of 85c7974 hold the curves of single plants. I refused sites every stale one, and the same two seeds reported a slow
site that was denied an announced version (P1). Only sites that joined later are refused now; the others already had them.

I meant to delete the rules of version 1 with 0.1.0's other compatibility code. They must stay: the state machine is not
fsynced, so a data directory of 0.1.0 holds log entries that the new build applies again.
