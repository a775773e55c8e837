# Staged releases

## Problem

Every release reached every plant at once. A trial of the first year found one way to release to a few: `policy hold` on the PC of every other
plant. A rollback needed an operator. The gate scores a policy on logs, so only a plant can show a harm that the logs lack.

## Where the candidate is stored

| Option | Result |
|---|---|
| A second release channel with its own numbers | Rejected on paper. An agent installs only a higher release number, and the history, `latest/`, the recovery's reports and agents of 0.3.0 rely on that. A site that changes channels would need a new rule in each |
| A separate row that reserves a number | Rejected on paper. A gap in the numbers already means a record that a recovery lost, and `releases list` would lack the candidates |
| A release with `is_staged`, which counts only while it is the last one | Chosen |

A promotion, a rollback and a withdrawal are later releases for all sites, so each ends the candidate without further state. The chain of decisions, the
archive and `recover` carry it as they carry any release. `get_release` skips staged rows, so a caller that knows nothing of staging gets the fleet's
release. One query, `list_site_releases`, decides what a site sees, and the lease refuses a stored staged release whose version that list lacks. That also covers
a pilot's directory that was copied to another site, and a candidate whose row a recovery lost.

The cost: a pilot that loses its tag cannot return to the fleet's lower number, so its own controller acts until the candidate ends. And each end of a candidate makes
the other sites derive their policy once more.

## Tags and recovery

The staging policy is a decision, since its loss would send the next release to all sites. Tags grow with the fleet, so only
[those of the pilots](../../bugs/fixed/cluster/bug-recovery-restores-removed-pilot.md) are, and no site may have stored their last change. The candidate therefore acts nowhere between a recovery and `releases resume`. The first design relied on `is_release_withheld` alone. That stops only a new
installation, and an untagged site still has the candidate's model.

## Evidence

| Option | Result |
|---|---|
| Wall time since the release | Promotes a candidate that never acted: in summer, under a veto, or with `enable` off |
| The leader sums heartbeats in control mode | Needs a ledger write per interval, or loses its sum with the leader. It also misses a budget that refills while the link is down |
| The agent reads the supervisor's journal | The journal does not say which release gave a step, nor in which mode |
| `control` records each step of a staged release | Chosen. A step counts if its setpoints were still in force at its end, and the next step gets setpoints too. The first spent budget is kept |

A budget that was spent before the candidate first acted, and a rise in violations that the log showed by then, raise no alarm. Without that rule, the harm of one release
would reject each successor, including the one that ends it.

Requiring the time from every pilot would let one veto or one plant in maintenance stop all releases. Requiring it from 60% alone would promote past a silent pilot
that holds an alarm. So 60% need the time, and every active pilot a current report.

The supervisor pauses briefly after a price rise, and that rolls back too. Waiting for a long pause would leave a harmful candidate at the other pilots for another block. The rate of
such false rollbacks was not measured.

## The webhook

A leader that compares the ledger with what it has sent forgets that at a change of the leader. So the command that fails a run or reverses a release also writes the
notification, and a later command deletes it. Neither the URL nor the queue is a decision, because every site stores those. No part of the URL is shown, since some services have the secret
in the host name.

## Read-only credentials

A copy of the whole directory in `data_directory` would ignore a replaced secret. Discarding that copy at any change of the secret would lock out a site whose mounted certificate
has expired, after a mere edit of `replicas.toml`. So each updated file is stored under the hash of the file that it shadows.

## Tests

`tests/control/test_staged_releases.py` runs `control` over OPC UA on three replicas: no time from advice mode or with `enable` off, a promotion across the loss of the leader, and rollbacks for violations and
for a sixfold cost. A doubled cost did not spend the budget in ten days: the fallback after each sudden loss ended each of its 33 attempts. The first rule counted those steps, and would have promoted
that candidate in the end. `tests/operations/test_staging.py` covers tags, holds and `recover`, and a property test of the ledger checks every lease after random operations.
