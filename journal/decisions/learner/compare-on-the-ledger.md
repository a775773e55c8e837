# `compare` on the product's ledger

## Problem

`compare` had its own loop with a copy of the gate. It released each night's best version unconditionally, had no quorum
test, and aborted where the cluster rejects an upload. Its results described another system than the one that users run.

## Options

| Option | Verdict |
|---|---|
| Share only the merge and the gate function | Not built: the release rule, staleness and the step scale would remain copies |
| Start real replicas and agents in the process | Not built: that is `local`, and the straggler policy makes its rounds depend on timing |
| Drive `Planner` and `apply_command` on the in-memory store, with a virtual clock (chosen) | Every rule is the product's, and a night is deterministic |

Only the staging of scenarios (absent, late and lying sites) is particular to `compare`. A wait of the planner advances the
virtual clock, so quorum timeouts and grace periods cost nothing.

## The test

With two sites the quorum is both, so timing cannot change what `local` merges. `test_compare_agrees_with_local` then
requires exactly equal candidate scores and outcomes in every round, and equal released and site policies by their
held-out results, under the simulator check and under the fleet check.

It cannot see an error that both sides share. From commit 83a1489 to 5fa21be, a shortcut for vetoed plants returned no
actions, a `zip` then skipped those plants, and they scored a cost of 0. The test passed. A vetoed plant's cost is now
tested against its own operator's.

## Learning alone

`--alone` runs each site as a one-site cluster. The `single-site` method would be cheaper, since it needs no merge, but it
is another learner with no gate, so the difference would not isolate federation.

## The single-site cache

Its key includes the hash of the executable. `LEARNER_VERSION` changes only with formats, so it would keep results across
a change of the method. The cost is that any rebuild empties the cache.
