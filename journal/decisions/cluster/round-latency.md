# The round's critical path, and lockstep against overlapped rounds

## Problem

At 40 ms and 1% loss, 120 agents had their policies after 45 s (40 rounds). The target is 20 s.

All figures are from `benchmarks.scaling.fleet` on virtual machines whose speed varies by up to a factor of two: three replicas
with 8 cores, a core for each agent, the field form and 30 rounds. Every ledger passed `audit`.

| Stage, p50 in seconds | Roofline | `85c7974` | `07de6be` |
|---|---|---|---|
| Until the quorum | 0.08: a round trip, 30 ms of training, a commit | 0.41 to 0.49 | 0.16 to 0.17 |
| Until the seal | 0 | 0.22 to 0.23 | 0.05 to 0.06 |
| Until the publication | two serial policy fits | 0.27 to 0.37 | 0.29 to 0.31 |

## Changes

- **Two round trips less.** The poll's reply carries the manifest, and an idle site holds a request for the next model. That should
  be 0.08 s; it was measured only together with the cheaper training. A model inside the poll would also go to slow links that skip it.
- **`min_grace_ms` 30 instead of 200.** With loss, some site is always in a retransmission, so every round spent the whole grace.
  Alone it takes the round from 0.68 to 0.54 s. It also dropped equal simulated sites to 58% of the rounds, because the merge used up the
  proportional grace. The merge now uses at most a third of that.
- **The first fifth of a run does not wait for the first cycles of a tenth of the sites.** Round 2 fell from 5.1 to 0.8 s.

## Lockstep or overlapped

In `a4775db`, `PESSIMIST_OVERLAP=1` makes a site train during the merge. Each round then opens with its quorum, from uploads that are one
version older. Seed 700, one run each. The score is the shared policy's, held out; the operators have -3.195 and the ceiling -2.638.

| Variant | Last policy, s | Round p50, s | Merged | Score | Fleet check |
|---|---|---|---|---|---|
| Lockstep, grace 200 ms | 31.8 | 0.68 | 98% | | -0.930 |
| Lockstep, 30 ms (chosen) | 28.4 | 0.54 | 93% | -2.890 | -0.925 |
| Overlapped, no grace | 24.8 | 0.46 | 94% | -2.920 | -0.955 |

I expected the overlap to halve the round. But training is now short, and scoring needs the new parent, so it moves onto the critical path.
The overlap saves 13% and loses a tenth of the gain. One seed is weak evidence, and the overlap would also use up one of a slow site's three rounds.

## Result

Old and new ran alternately. The new build also has the learner's and the merge's changes.

| Seeds 710, 711, 712 | `85c7974` | `07de6be` |
|---|---|---|
| Last policy, first night, s | 40.9, 38.6, 38.8 | 23.5, 23.1, 22.0 |
| Last policy, following night, s | | 22.5, 22.1, 20.8 |
| Sites merged in a round | 97, 96, 96% | 91, 78, 81% |
| Held-out score | -2.860, -2.691, -2.844 | -2.809, -2.700, -2.809 |

The target is missed by 1 to 3.5 s. The merges take 9 s, the first round 5 s and the sites' final adaptation 2 s.
Acknowledgements take 0.12 s at p50 and 0.39 s at p99, of which storing the copies takes 0.05 s.
