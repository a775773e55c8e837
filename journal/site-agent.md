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

The learner's state is saved after the upload has left, and less often than every round if saving would take over
5% of the training time, as with wide networks on a slow disk.

## One poll for everything

The long poll is also the heartbeat, and its reply carries the outcome of the last upload. A normal round is therefore
three calls besides the polls: manifests, model, upload. The poll's revision ignores other sites' uploads; waking on
every ledger entry would cost sites² replies a round.

Between runs the agent drops the learner. It then has one thread and about 4 MB of its own memory, and uses 0.33 ms of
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

## A new site trusts the latest version

A year's manifests are about 10 MB, or 80 s at 1 Mbit/s, and a chain that the site has never seen proves nothing
that TLS did not. So a new or wiped agent starts at the latest manifest, and verifies every link from there on.
`pessimist audit` verifies the rest on request.
