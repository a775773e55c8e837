# The cost of a site's first round

## Problem

The first round took 45 of a night's 69 s with 120 sites on 32 cores. The cores are [busy for 98% of it](../../measurements/first-round.md), so each site had to do less.
The target was a third less than 0.4.0, at no lower score. Moving work behind the first upload would not shorten the night, and was not built.

**The target was missed.** With AVX2 the round is about 5% shorter, and the night's CPU time is unchanged. Fewer steps with shorter Adam decays reached the third, but ruined small `hard` fleets.
With today's decays they gained 28%, and three small `hard` fleets of six lost about 20 points.

## Changes that keep every bit

Samples of `perf` at 500 Hz, for four sites of 226,000 to 3 million rows on a busy Zen 4, of 17,635 in all. The machine was 17% slower in the second profile,
judging by the unchanged SiLU kernel, and the table does not correct for that. In simultaneous profiles of three sites with AVX2, all changes together saved 10%:
the site model fell from 4,096 samples to 2,769, and the learner's fits only from 10,626 to 10,526.

| Change | Samples before, after |
|---|---|
| The feedback tests gather each sensor's terms once for all actions, and fill in two columns for each candidate | 657, 172 |
| The upload's noise finds all columns' common ranges in one pass that keeps 16 extremes, instead of two selections on a copy of each column | 456, under 100 |
| The cost reference predicts each recent row once, and builds its Gram matrix from a transposed view | 679, 458 |
| The dynamics model's regressions copy whole rows, and multiply by a transposed view | 213, under 100 |
| Moments in two fused passes instead of up to nine, quantiles on integer keys, and standardization by rows | Spread over many callers; `Sample::from_log` 155, 118 |
| The baseline and the behavior model train on their visible inputs, not on masked copies of all | Baseline 960, 758, with its BF16 gradient |
| Minibatches are drawn one step early, and consecutive rows are copied at once | No gain shown on this machine: the wait moved from the copy to the prefetch |
| The first merge fits its seven candidates in parallel, from the generator's same draws | 1.6 to 2.0 s from the seal to the publication, then 0.4 to 0.5 s, at full size |
| The idle test of a constant reading evaluates its cheap conditions first, on a stored list of the setpoints | The order alone gained nothing; the list was not timed alone |

With AVX2, the imported log, its report, the site model, the learner's saved state and the upload had the same hashes before and after,
at eight sites of `standard`, `hard`, `field` and `buildings`. That check preceded the parallel merge and the change below, after which a night of `hard` had the same learning curve.

A site with 3 million rows had come to peak at 533 MB, against 496 MB in 0.4.0. The analysis could not reuse all of the import's freed buffers, so the agent now returns them,
and the cost reference drops its row indexes before its regression. The largest site of a full night now peaks at 468 to 483 MB.

## More BF16

The dynamics model's first layer, 79 by 96 in `f32`, took 40% of its step. Its inputs are whitened, so rounding hides no small difference: the held-out reward error changed
by a factor of 0.88 to 1.14 at six sites, and the states' error by 0.99 to 1.01. The BF16 weight gradient padded 96 inputs to 128, and now has blocks of 16 to 64.
It also serves narrower layers and the site model's networks. The dynamics fits fell from 5,823 samples to 5,572 on the slower machine, about 18% at equal speed.
A processor without BF16 gains nothing from this, and no full night was timed on one with it.

These paired nights of 9 or 10 sites ran with BF16. The later build also had the fewer steps of the next section, so they do not isolate the rounding.

| Fleet, seed | Score before, after | Site policies' cost change, % |
|---|---|---|
| `standard` at scale 0.5, 65013 | 66, 64 | -1.7, -1.7 |
| `standard` at scale 0.1, 65016 | 60, 59 | -1.2, -1.3 |
| `hard` at scale 0.5, 65014 | 46, 47 | -1.8, -2.0 |
| `field` at scale 0.7, 65015 | 27, 27 | -11.7, -12.3 |
| `buildings`, 65011 | 80, 80 | -13.7, -13.7 |
| `buildings`, 65012 | 74, 74 | -8.5, -7.3 |

## Fewer steps: built, and removed

The dynamics fits are 33 to 42% of the round. This is their held-out reward error at four sites with little noise, relative to today's. At a `field` plant and a building, every row was within 10% of today's.

| Steps | Other changes | Error |
|---|---|---|
| 100% | Batches of 64 | 1.28 to 1.93 |
| 100% | Adam's second decay 0.99 instead of 0.999 | 0.77 to 1.03 |
| 60% | None | 1.35 to 1.44 |
| 60% | Half or 1.7 times the learning rate; twice the initial weights; first decay 0.97 | 1.23 to 2.42 |
| 60% | Second decay 0.98, and rows drawn by their last error with importance weights | 0.79 to 1.15, but with an extra forward pass and scattered reads |
| 68% | Decays 0.8 and 0.9, and a short first stage | 0.91 to 1.20 |

The commit "Fit a site's models in fewer steps" has about the last row, and halves the steps of the cross-fitted teachers. Half changed the uploaded behavior model's likelihood by at most 1%,
and the cloned policy's error by -4 to +9%, or +34% for a script that it fits almost exactly. Against 0.4.0, alternating on 32 idle cores with AVX2:

| Seed | First round, s | Night's CPU seconds | Score of 120 sites | `hard`, 16 sites | `field`, 16 sites |
|---|---|---|---|---|---|
| 65001 | 56.1, 33.0 | 2,175, 1,520 | 61, 62 | 51, 51 | 36, 36 |
| 65002 | 46.3, 31.0 | 1,889, 1,443 | 68, 69 | 27, 40 | 48, 49 |
| 65003 | 41.3, 29.6 | 1,709, 1,359 | 64, 67 | 33, 41 | 20, 23 |

**Wrong guess: equal held-out errors and these scores meant an equal learner.** `policy_keeps_its_peak_score_without_a_check` failed, and not by chance.
These are the last scores of its fleets, `hard` with 12 sites at scale 0.1:

| Dynamics model | Seed 0 | Seed 3 |
|---|---|---|
| Today's | 48 | 44 |
| That commit | -4 | -4 |
| Its steps and decays, with today's teachers | 0 | -45 |
| At most 69% of the steps, second decay 0.99 | 5 | |
| That commit's steps, today's decays | 46 | |
| At most 69% of the steps, today's decays | 51 | |

So the short memory causes this collapse. The likely reason is that it clips the gradients of rare large costs, which a policy then stops avoiding. That was not traced.

## Fewer steps with today's decays: measured, and not kept

This variant lowers the default `dynamics_step_count` from 1,600 to 1,050, caps a teacher's base step count at 1,000 instead of 2,000, and halves `MAX_CLONING_ROW_COUNT`.
It was chosen before any of the following runs. `benchmarks.night` alternated between the builds on 32 idle cores with AVX2, with 120 sites and seed 66101:

| Three runs each | 0.4.0 | Fewer steps |
|---|---|---|
| First round, s | 52.0, 47.1, 47.8 | 34.2, 35.9, 34.6 |
| Night, s | 83.5, 77.9, 78.6 | 65.6, 67.6, 66.9 |
| Night's CPU seconds | 2,107, 1,925, 1,966 | 1,573, 1,620, 1,612 |
| Score | 62.2 | 64.8 |

The median first round is 28% shorter, which is less than the target. Small fleets ran `pessimist compare --no-check` with AVX2, against `a9f61992`:

| Form | Sites | Scale | Seed | Score before, after | With only the dynamics model's steps reduced |
|---|---|---|---|---|---|
| `hard` | 4 | 0.5 | 66005 | 0, -22 | -23 |
| `hard` | 6 | 0.1 | 66010 | -21, -6 | -15 |
| `hard` | 8 | 0.2 | 66006 | 10, 4 | -5 |
| `hard` | 12 | 0.1 | 66001 | 40, 21 | 17 |
| `hard` | 12 | 0.1 | 66015 | 18, 32 | 32 |
| `hard` | 24 | 0.1 | 66014 | 40, 17 | |
| `standard` | 4 | 0.5 | 66007 | 39, 42 | |
| `standard` | 8 | 0.2 | 66011 | 62, 58 | |
| `standard` | 12 | 0.1 | 66002 | 47, 38 | |
| `standard` | 16 | 0.1 | 66016 | 56, 56 | |
| `field` | 4 | 1 | 66008 | 13, 11 | |
| `field` | 6 | 0.5 | 66003 | 59, 59 | |
| `field` | 10 | 0.3 | 66012 | 31, 28 | |

The mean change is -4 points, with a standard error of 3, and the differences in `hard` come from the dynamics model. The variation between two fits with equal step counts
was not measured, so these fleets neither prove a loss nor exclude one of 10 points. At 4, 6 and 12 `buildings` (seeds 66009, 66004 and 66013), the site policies'
cost change went from -0.4 to -0.5%, from -10.6 to -9.4%, and from -7.7 to -7.5%.

Three of the 22 tests in `crates/experiment/tests/compare.rs` failed. In `policy_keeps_its_peak_score_without_a_check`, seed 0 ended 11 points below its peak, where 5 are allowed.
The other two share a fleet of 4 sites at scale 0.01, which released nothing. They set `dynamics_step_count` themselves, so the teachers cause that.
The 21 Python tests of nights and row disclosure that ran kept their results. The other Rust suites were not run to the end.

## Tried and not kept

- **Huge pages, now with the retained heap.** Prefetches and copies fell from 8.6% of the samples to 5.0%, but the kernel's share rose from 4.8% to 8.4%, and the peak by 9 MB.

## What stands in the way

With AVX2, the two product kernels now take 57% of a site's time, and SiLU and Adam 8%. No change that keeps the bits can gain a third.
Fewer steps cost nothing at 120 sites on the seeds above, but are not shown to be safe in small fleets. Step counts that fall with the number of sites were not tried.
