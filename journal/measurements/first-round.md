# Where the first round of 120 sites goes

## Setup

    pessimist generate fleet --seed 65101
    python -m benchmarks.night fleet --phases

One idle virtual machine with 32 cores (AMD EPYC at a reported 2.45 GHz, AVX2 only) ran three replicas and 120 agents, with 0.4.0 (`5d6d5937`) and `0519f623` in turn.
The later build has [the changes to this round](../decisions/learner/first-round-cost.md), and every other change since 0.4.0. All checks of the ledger passed.

| Three runs each | 0.4.0 | `0519f623` |
|---|---|---|
| First round, s | 43.0, 42.3, 48.4 | 41.1, 42.1, 39.9 |
| Night, s | 71.9, 72.0, 80.0 | 70.4, 71.6, 70.0 |
| Night's CPU seconds | 1,747, 1,758, 1,975 | 1,756, 1,789, 1,748 |
| Largest site's peak, MB | 504, 504, 503 | 468, 483, 468 |
| Score | 62.1 | 62.5 |

## The limit

By their shapes and step counts, a site's networks need about 165 billion multiply-adds, of which the dynamics model has 112. At 16 a cycle, 120 sites take **16 s on 32 whole cores**,
or 32 s if two virtual cores share one, which the machine does not show. The round takes 2.6 or 1.3 times that.

## The phases

These are the runs with the median first round.

| End of the phase, s after the round opened | 0.4.0: 50% | 90% | Last | `0519f623`: 50% | 90% | Last |
|---|---|---|---|---|---|---|
| Import | 1.0 | 2.7 | 8.8 | 1.1 | 2.6 | 7.5 |
| Site model, samples and the upload's noise | 12.5 | 15.6 | 19.3 | 9.5 | 12.9 | 18.5 |
| Fits, until the upload is acknowledged | 37.5 | 39.7 | 41.1 | 37.2 | 39.4 | 40.6 |
| Merge and publication | | | 43.0 | | | 41.1 |

| Share of the cores until 90% had uploaded | Computing | Kernel, with sending | Waiting for the disk | Idle |
|---|---|---|---|---|
| 0.4.0 | 97% | 2% | 0% | 1% |
| `0519f623` | 96% | 2% | 0% | 1% |

The tail is about a second. The last twelve sites had a median of 200,000 to 600,000 transitions, against 261,000 in the fleet, so they mostly waited for a core.

The analysis ends 3 s earlier, but the uploads hardly do. So the fits took up to 10% longer than in 0.4.0, although profiles on a Zen 4 showed equal times.
That is within this machine's variation between runs, and was not explained. The minibatches' early prefetch is one suspect, since this processor family has a smaller cache.
