# Where the first round of 120 sites goes

## Setup

    pessimist generate fleet --seed 65002
    python -m benchmarks.night fleet --phases

One idle virtual machine with 32 cores (AMD EPYC, AVX2 only) ran three replicas and 120 agents.

## Before (0.4.0, `5d6d5937`)

| End of the phase, s after the round opened | 50% | 90% | Last |
|---|---|---|---|
| Import | 1.1 | 3.0 | 12.4 |
| Site model and samples | 13.4 | 16.2 | 29.1 |
| Fits, until the upload is acknowledged | 41.3 | 43.7 | 44.7 |
| Publication | | | 46.3 |

Until 90% had uploaded, the cores computed for 97% of the time, were in the kernel for 2%, and idle for 1%. So each site must do less:
[the changes](../decisions/learner/first-round-cost.md).
