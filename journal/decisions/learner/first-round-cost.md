# The cost of a site's first round

## Problem

The first round took 45 of a night's 69 s with 120 sites on 32 cores. The cores are [busy for 98% of it](../../measurements/first-round.md), so each site had to do less.
The target was a third less than 0.4.0, at no lower score. Moving work behind the first upload would not shorten the night, and was not built.

## Changes that keep every bit

Samples of `perf` at 500 Hz, for four sites of 226,000 to 3 million rows on a busy Zen 4, of 17,635 in all. The machine was 17% slower in the second profile,
judging by the unchanged SiLU kernel, and the table does not correct for that.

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
at eight sites of `standard`, `hard`, `field` and `buildings`.

A site with 3 million rows had come to peak at 533 MB, against 496 MB in 0.4.0. The analysis could not reuse all of the import's freed buffers, so the agent now returns them,
and the cost reference drops its row indexes before its regression.

## More BF16

The dynamics model's first layer, 79 by 96 in `f32`, took 40% of its step. Its inputs are whitened, so rounding hides no small difference: the held-out reward error changed
by a factor of 0.88 to 1.14 at six sites, and the states' error by 0.99 to 1.01. The BF16 weight gradient padded 96 inputs to 128, and now has blocks of 16 to 64.
It also serves narrower layers and the site model's networks. The dynamics fits fell from 5,823 samples to 5,572 on the slower machine, about 18% at equal speed.
A processor without BF16 gains nothing from this.

## Tried and not kept

- **Huge pages, now with the retained heap.** Prefetches and copies fell from 8.6% of the samples to 5.0%, but the kernel's share rose from 4.8% to 8.4%, and the peak by 9 MB.
