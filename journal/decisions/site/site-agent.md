# What the agent stores, and how it stays light

## Problem

The agent must survive a power loss at any instant without breaking P4 or sending two different uploads for one round.
It also runs on a plant's PC beside other programs, and up to 1,000 times on one machine under `local`, where every
fsync and thread is multiplied.

## Storage

A round changes five things: the highest version, the upload, its receipt, the previous outcome and the learner's state.

| Option | fsyncs per round | Why not |
|---|---|---|
| An atomically replaced file for each | 10 (by count; not built) | the cost |
| redb | 2 or more (not built) | the audit must read while the agent runs, and an engineer cannot read it |
| **Append-only history, and checksummed slots** | 2 | |

`strace -f` counted 91 fsyncs in a 40-round run, including the start and the release: 2 per round. Only two writes must
be durable. The manifest must be before its version is used. The outbox must be before it is sent, and is overwritten
in place: its previous upload was acknowledged, and a torn file fails its checksum and was never sent. A lost receipt
comes back with the next poll, and a lost learner state costs only training.

That last trade was wrong. A rename without fsync left 0 of 120 agents with a usable state after a power loss, and none
said so. The state, and a release's model, are now synced, and a damaged slot is logged. The same run makes 131 fsyncs,
18 of them for the state, off the upload's path.

The learner's state is saved after the upload has left, and less often than every round if saving would take over
5% of the training time, as with wide networks on a slow disk.

## One poll for everything

The long poll is also the heartbeat, and its reply carries the outcome of the last upload. A normal round is therefore
three calls besides the polls: manifests, model, upload. The poll's revision ignores other sites' uploads; waking on
every ledger entry would cost sites² replies a round.

Between runs the agent drops the learner. It then has about 4 MB of its own memory, and uses 0.68 ms of
CPU a second (`python tests/operations/measure_agent.py target/debug/pessimist`, after a run on a 600-row log).

## Slow sites

A site keeps training when a newer round opens, since its work can still be merged for two more versions. It stops when
the run ends or its base version is stale. A site that is always too slow would then never contribute, so after one
stale attempt it stops early in the last round that can merge it. Stopping early every time was rejected: the planner
already waits for such a site, and a full round of training is worth more than a part.

A late site skips the round that will merge its upload. The first version did so for any receipt. On separate machines,
a site on a 1 Mbit/s link delivered its upload after the run had ended, and the receipt of that rejected upload named
the next night's first round. The site sat that round out, and with two sites the round had no quorum. The simulation
had missed it, because such a round is refused at its timeout and no promise is broken. Now only a pending upload makes
a site skip a round.

A transfer used to continue after its base version was stale: 160 s of a 1 Mbit/s link at 20 MB, during which the site
missed further rounds. It is now abandoned, unless the socket has taken all of it. Its duration is extrapolated from the
bytes sent, since a site that never finishes an upload would otherwise never give the planner an estimate. Skipping
rounds after repeated failures would save more bytes, but was not built: the quorum may need that site.

## Deriving the site policy

Deriving needs an import and a model fit, which take seconds. It runs in its own task, so a withdrawal cancels it and
training does not delay it. One analysis is cached by task and file metadata, and serves the check before the night, the
uploads' evaluator and the release. None of the rejected options below was built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| When to derive again | At the start, after each run, else daily | On every change: a recorded log always changes, and each derivation is another chance for noise to pass the veto |
| A new release, but an unreadable log | Remove the policy | Keep the old one: it may be what a rollback replaces |
| A local hold | `latest/` and `released/` under one lock | A request to the agent: the engineer must be able to withdraw while it is down |
| `local`'s OUT/sites | The agent's `released/` links to it | Copies: the agent would not see the trial's state that `advise` writes beside the policy |

After a change of columns the cluster cannot compare the night's best with the release, and waits for an operator.
`local` has no operator afterwards, so my first version released it anyway, relying on the sites' vetoes. A test then
replaced a score of 1 by -1000 with exit status 0. It now applies the gate to the old release's stored score, and needs
a flag otherwise.

## What a task may read

An allow-list that is off by default protects nobody, and a mandatory one would stop every upgraded site. The default
is therefore the columns of the first task that a site trains on. That alone does not keep costs private: a later task
could declare the cost meter as an observation, whose mean is in each upload. Columns that only the first reward used
stay limited to the reward, unless the plant sets `share_costs`.

## A new site trusts the latest version

A year's manifests are about 10 MB, or 80 s at 1 Mbit/s, and a chain that the site has never seen proves nothing
that TLS did not. So a new or wiped agent starts at the latest manifest, and verifies every link from there on.
`pessimist audit` verifies the rest on request.
