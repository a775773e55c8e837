# A leader's memory with 1,000 sites

## Problem

The leader peaked at 838 MB with 1,000 agents, although their critic evaluations explain only 260 MB.
`burst.py --networks default --site-count 1000 --round-count 5` reproduced it at 831 MB. A histogram of the live heap
by allocation size, from a preloaded `malloc`, divided that as follows.

| Part | MB |
|---|---|
| Estimates and distances: 4,096 states for each site | 261 |
| Freed pages that the allocator kept | about 230 |
| Decoded evaluators: 43 kB each as a tensor, 170 kB as nested vectors | about 170 |
| Connections, transfer buffers and the rest | about 170 |

## Changes

One run each, on a loaded machine, so the times mean nothing and are omitted.

| Build | Leader's peak, MB |
|---|---|
| Start | 831 |
| Start, with mmap from 96 KiB | 755 |
| Start, with one arena | the run failed; the cause was not established |
| Start, with `malloc_trim` every second (kept) | 645 |
| Also keeping evaluators encoded | 572 |
| Also storing estimates in BF16, measured together with the learner's rewrite | 460 |

Followers stayed below 300 MB. An earlier trial of `malloc_trim` had gained little, but that was before the number of
arenas was limited. I expected the connections to dominate after the estimates. They are under 100 MB, and smaller read
buffers may slow a burst of 20 MB uploads, so they are unchanged.

Of the remaining 460 MB, 98 MB are two `f32` arrays for each site that exist during the merge.
