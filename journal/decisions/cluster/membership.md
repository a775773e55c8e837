# Membership changes, and models that a restore lacks

The [fault test](fault-test.md) found each of these problems, except where noted.

## A repeated removal

`nodes remove` reported an error after it had succeeded, in 2 of 36 campaigns: the reply was lost, and the repeated request
named a node that had left. A name that is not a member now counts as removed, and the command catches a typing error
before it sends the request.

The repeated request still checks the blobs and commits an unchanged membership. Returning early was rejected: a node's
own view includes an uncommitted removal, which a failover can undo.

## Workers

Workers first needed no admission, on the guess that a node that never votes can do no harm. But a worker counts as a
holder, and a removed one that still ran joined again in 5 of 18 campaigns. An operator would then switch off a machine
that holds one of an upload's two copies.

| Option | Outcome |
|---|---|
| Tell operators to stop a worker first | In the manual for a while. It fails when a service manager restarts the worker. |
| Store the names of removed workers | Not built: it needs a second list, and a command to add a name again. |
| Admit a worker as a replica, and let its configuration choose the role | Not built: `nodes add --worker` could create a voter. |
| **Admit a name, a role and an address** | Chosen. The admission is a placeholder, which holds no copies until its node replaces it. |

The cost is that workers must be added again after a restore, whose membership comes from the replica's configuration. The
backup's own membership was not used, since it can name machines that were removed later.

## A delayed change

Found by reading: an admission that was delayed between two replicas could arrive after a later removal. Each change now
carries its sender's applied index, and the leader refuses it if the membership has changed since. Naming the node's ID
would not do, since an absent node has none. Only the operator's client repeats a refused change.

## A model that no survivor has

A model is on f+1 replicas when it is published, and the others fetch it afterwards. An override on one of those others
gave a ledger that named the model, so the restore ended as complete, the sites' copies were discarded as known, and every
later run failed.

An operations test hit this in 5 of 6 runs, because a replica that had just started slept a second before it first
copied versions. Retrying after 50 ms made that test pass 9 of 9, but only narrowed the window. The replica now waits for
its ledger to be readable, and the restore handles the case:

- A site's copy is stored unless a node can really load the model.
- Before a restore ends, the ledger forgets the latest or best model if every node answers that it lacks it. Checking
  only the overriding replica's disk was rejected, as was counting a silent node under `--force`: the sweep deletes a
  forgotten model, so a wrong guess would destroy the last copy.
- The first version of this fix continued from the newest surviving model. That one can be 2% below the best surviving
  one, so the gate could have allowed 4%. It now takes the best.
- A replica checks all versions again until the restore has ended. Before, a model that arrived after its manifest stayed
  on f+1 replicas until the daily scrub, in 1 of 6 campaigns.

A site's audit also told uploads from before a restore by comparing a receipt's time with the epoch. With one replica's clock
11 minutes ahead, it reported a violation for good. It now uses the epoch of the upload's base version, which needs no clock, but
also excuses the uploads that precede the new epoch's first version.
