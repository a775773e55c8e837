# How the fleet check reaches the ledger

## Problem

The gate compared a candidate with scores stored in earlier rounds. With the fleet check, each round has other sites, so a score
moves when an unusual plant is absent, and a lucky "best" would refuse every later candidate.

## Options

| Option | Verdict |
|---|---|
| Sites evaluate the candidate in a second phase | Not built. It adds a download and a wait to each round, and shows a candidate before its commit. |
| Evaluators stored once per run | Not built. It needs its own quorum, durability and repair. |
| An evaluator in every upload | Chosen. The round's quorum is the check's, and a new leader has the same inputs. |

The submitted entry carries that round's scores of the previous, best, run's best and released versions, and the ledger applies the gate.
An untrained version scores as the logged operation, since no plant would run it. A site with an invalid evaluator abstains instead of being
rejected, because the API accepts any finite tensors.

The simulation multiplies each round's scores by 0.5, 1 or 2, depending on its uploads, and checks P5 on the true scores. The planted
bug `outdated-fleet-scores` is the old gate, and the checker reports it.

## Limit

The robust mean tolerates a minority of the round's sites. If only 60% report, that is under 30% of all sites.
