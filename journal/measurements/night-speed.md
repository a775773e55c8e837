# The speed of a night

## Problem

The [baseline](baseline.md) night took 86 to 105 s on 32 cores, with the cores 87% busy. The targets were a night within
1.25 times its arithmetic, and the baseline's quality in a third of its time. The learner was still changing, so every change
here had to keep the released policy's bits, which `pessimist compare --policy-output` confirmed with AVX2 or AVX-512.

## Where the time went

`perf record` of `compare` on 8 sites for 20 rounds, on a loaded Zen 5, with the AVX2 kernels forced by a scratch patch:

| Share of samples | AVX2 | AVX-512 with BF16 |
|---|---|---|
| Matrix products and weight gradients | about 61% | about 45% |
| SiLU | 7% | 6% |
| The dynamics loss, a few subtractions a row | 4% | 7% |
| Gathering a batch, and other copies | 4% | 7% |
| Everything else, none above 2% | 24% | 35% |

A six-round `local` night of 120 sites spent 94% of its samples in the sites' training threads and 3% in the replicas. The
kernel had 19%, over half of it in clearing fresh pages: the first round touches about 300 MB a site.

## What each change gained

The host was too noisy to time small changes, so the table counts profile samples in the affected functions, for 8 rounds
of 8 sites. The SIMD kernels had 17,247 and 16,705 samples in the two AVX2 runs, and serve as the scale.

| Change | Samples before, after (AVX2) | Share of 25,712 saved |
|---|---|---|
| Prefetch the batch's target rows before the forward pass | 1,952, 889 | 4.1% |
| Transpose outputs and input gradients with SIMD | 466, 159 | 1.2% |
| `Scaling::fit` without a dynamic call for each value | 286, 50 | 0.9% |
| Column statistics in one pass, not one strided pass a column | 401, 208 | 0.8% |
| Return a prediction without copying it | 464, 345 | 0.5% |
| Count distinct pairs by sorting, not hashing | 84, under 50 | under 0.3% |
| All six | 25,712, 23,245 | 10%, or 7% relative to the kernels |

With AVX-512 all six saved 14%, or 12% relative to the kernels.

### Training during the merge

Between two rounds every site waited for the last upload, the merge, the check and the commit. But the upload does not
depend on that round's dynamics fit, which is over half of a site's arithmetic. The agent now sends the upload first, and
fits while the coordinator works. The last round's fit is skipped, since nothing reads it.

The agent starts its next cycle as soon as the round opens, and waits for the fit inside that cycle. Waiting before it would
make the site look idle to the [straggler policy](../decisions/cluster/straggler-policy.md), which would then seal without it.

Nine rounds of 120 sites on an idle 32-core machine with AVX2, alternating. The second build also had the arena limit below.

| | Wall time | CPU time | Cores busy |
|---|---|---|---|
| Fit before the upload | 53.4, 49.7, 43.2 s | 1,514, 1,422, 1,234 s | 89, 89, 89% |
| Fit after the upload | 44.1, 45.0, 41.3 s | 1,307, 1,337, 1,222 s | 93, 93, 93% |

The machine's speed drifted, so the ranges of the times overlap. The busy share is steady, and it gives a gain of 4%, and the
skipped fit about 4% more in so short a night.

The overlap had a cost. Sites that had finished their fit reached the quorum in under half a cycle, so 6 of 27 rounds were
sealed without one or two sites, and the three runs released different policies of equal quality. `local` now grants 300%
of the quorum's time as grace, not 100%. All 67 rounds of the final benchmark then had every site, and repeated runs gave
the same cost.

### Replica memory

1,000 real agents finished their first night without a restart, but the leader peaked at 1,994 MB, against 313 MB with
120 sites. A site's scores are 260 kB, which explains about a quarter of that. One run each, with 240 sites and 14 rounds:

| glibc setting | Leader's peak | Followers' peak |
|---|---|---|
| As before: mmap from 1 MiB, up to 8 arenas a core | 623 MB | 219 MB |
| mmap from 128 KiB, so that scores are unmapped when freed | 565 MB | 209 MB |
| `malloc_trim` every 1.2 s | 532 MB | 216 MB |
| **8 arenas** | 279 MB | 142 MB |
| 2 arenas | 263 MB | 135 MB |

With 8 arenas the leader's CPU time was the same as in the two runs beside it. With 2 it was 19% above the default's.

Three more bounds were measured together: a read buffer of at most 64 kB a connection, at most 80 uploads being copied at
once with smaller write blocks in a crowd, and 40 MB of cached scores. `burst.py` on 8 idle cores, three alternating runs:

| | `70ade73` | `33eab30` |
|---|---|---|
| Leader at 1,000 sites | 866 to 887 MB | 633 to 655 MB |
| Followers at 1,000 sites | 439 to 462 MB | 219 to 244 MB |
| 120 x 20 MB acknowledged | 2.89, 2.96, 3.02 s | 3.20, 3.23, 4.02 s |

The slower burst is probably the smaller read buffer, which was not isolated. Flat memory needs a merge that streams the
scores.

Seeding TLS from the operating system instead of CPU jitter cut `cluster create` from 0.07 s (`dev` build) to 0.02 s
(`release`), and removes 1.7% of a first round's samples. The import is about 5% more, half of it column statistics that
only `check-log` prints. About 70% is the learner.

## Against the baseline

Wall times of alternating runs at `6da961a`, on an idle 32-core machine with AVX2. The policies' costs were 109.57,
110.70, 109.71 and 107.53, in the order of the rows.

| | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Baseline, 40 rounds | 101.3 s | 88.5 s | 86.3 s |
| 4 rounds | 29.6 s | 26.0 s | 22.5 s |
| 5 rounds | 31.3 s | 27.7 s | 25.4 s |
| 40 rounds | 122.0 s | | |

The changes above saved about a tenth, while the better learner raised a night's CPU time from 2,841 to 3,721 s and doubled
its first round. Five rounds were expected to reach the baseline's quality and fell just short, so six were not timed.
At `2fe0fec`, whose learner converges sooner, four rounds tie it and five exceed it. These alternated too, and one version of
`evaluate` scored every policy:

| Night | Wall time | Avoidable cost | Speed-up, against a target of 3 |
|---|---|---|---|
| Baseline, 40 rounds | 98 s (84-98) | 109.57 | |
| 4 rounds | 27 s (23-28) | 109.57 | 3.7 (3.5-3.7) |
| 5 rounds | 30 s (26-31) | 109.24 | 3.2 (3.1-3.3) |
| 40 rounds | 120 s (102-123) | 107.03 | |

The later fixes did not change the default night: `ac5d08b` took 120, 140 and 122 s, alternating with 135, 128 and 112 s for
`9e4af86`, all with a cost of 107.03. Its five rounds took 32 to 33 s in `night.py` on that machine. On another they took 29.6,
26.0 and 25.3 s, alternating with 98.0, 86.1 and 82.7 s for the baseline.

## Tried and not kept

- **Huge pages** (`glibc.malloc.hugetlb=1`) halved the batch gather, from 1,085 samples to 549, but the kernel's rose from
  1,079 to 1,897. The 12-round total was 1% worse.
- **Keeping freed memory in the agent** (one arena, no trimming) cut two rounds' page faults from 562,000 to 358,000 and
  their CPU time by about 4%, once a night. It raised the peak from 308 to 345 MB.

## Wrong guesses

- The dynamics loss looked like slow scalar code. It was one cache miss a row: the inputs were prefetched, the targets not.
- The freed scores looked like the whole cause of the leader's memory, so the mmap threshold should have fixed it.

## What is left

SiLU and the batch gather are 7% and 5% with AVX2. The weight gradient's sums across lanes are an estimated 3%. The backward
pass through a rollout repeats its forward passes, about 6% of the arithmetic, because storing them would take tens of
megabytes a site. The first round's import and preparation cost several rounds, and dominate a short night.
