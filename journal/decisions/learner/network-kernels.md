# Network kernels

## Problem

Sites spend the night in small dense networks: 2 x 64 to 2 x 256, batches of 128 to 256, with a first layer about 22
wide and a last layer 1 or 2 wide. The target is twice the steps per second of jitted JAX on a twin-critic TD3+BC
update. The first version (`b495826`) called the `gemm` crate on row-major matrices and was no faster than JAX: 2,257
steps/s at 2 x 64 and 238 at 2 x 256, against about 2,800 and 274.

The products of one step are 31 MFLOP at 2 x 64 and 412 MFLOP at 2 x 256. A register-only FMA loop on one Zen 5 core
reached 199 GFLOP/s with AVX-512, 98 with AVX2 and 382 with BF16 (up to 12% more at other times, as the clock varied).
The f32 rooflines are therefore about 6,400 and 480 steps/s, so 2 x 256 cannot reach twice JAX in f32 at all.

## Decision

Vectorize over the batch, not over a layer's outputs. A *panel* holds 64 samples (16 with AVX2), one row per feature.

- A weight is a broadcast scalar. The forward and backward products are one kernel with different strides, and neither
  packs or transposes weights. An upload is scored in place, from its bytes.
- A layer of width 1 or 22 fills every lane.
- Bias, ReLU and the activation's derivative are applied while a tile is in registers.
- Layer normalization needs no sums across lanes. No learner used it, so it was removed; `e20ea78` has the kernels.
- A panel passes through all layers before the next starts, so prediction takes constant memory.

The costs are a transposition of the input (2% of a step), sums across lanes in the f32 weight gradient, and padding: a
batch of 1 costs as much as a full panel. The weights changed to `[output, input]`, so that the forward pass reads them
sequentially. Row-major panels with packed weights were not built.

## What each change gained

`cargo run --release -p pessimist-nn --example benchmark -- train --widths 64,64 [--bf16]`, in steps/s on one core.

On an otherwise idle EPYC with only AVX2, in three alternating runs of `b495826` and `b68d3ac`:

| | `gemm` | Panels | JAX |
|---|---|---|---|
| 2 x 64 | 1,937, 1,933, 1,926 | 2,061, 2,386, 2,478 | 1,425, 1,747, 1,750 |
| 2 x 256 | 187, 189, 190 | 194, 210, 199 | 175, 179, 173 |
| 240 heads of 2 x 64, 5,120 rows, 8 cores, seconds | 0.097, 0.084, 0.089 | 0.037, 0.039, 0.026 | |
| 240 heads of 2 x 256 | 0.67, 0.58, 0.62 | 0.36, 0.35, 0.29 | |

At 2 x 256 all three are limited by the FMA units, so AVX2 has no factor of 2 to gain in f32.

The steps below were measured on a Zen 5 host under heavy load, where identical runs differed by up to 2x. Each pair is
the best and third best of 12 interleaved runs, each run counting its fastest step pair. Differences under 5% are noise.

| Change | Case | Before | After |
|---|---|---|---|
| BF16 in the hidden layers (`790efeb`) | 2 x 64 | 5,137, 5,112 | 5,984, 5,564 |
| | 2 x 256 | 407, 398 | 675, 667 |
| Prefetching the minibatch's rows (`30f0a60`) | 2 x 64, BF16 | 6,850, 6,059 | 7,651, 7,296 |
| | 2 x 64, f32 | 5,390, 5,209 | 5,357, 4,988 |
| BF16 weight gradient by the product kernel (`2cc8bc8`) | `fit --silu --bf16`, batch 128 | 49,727, 40,738 | 52,748, 51,924 |
| | 2 x 64, BF16 | 7,874, 7,730 | 7,955, 7,897 |
| | 2 x 256, BF16 | 783, 758 | 777, 760 |
| SiLU unrolled 4 times (not kept) | `fit --silu --bf16` | 52,748, 51,924 | 46,228, 45,700 |

The first two rows compare settings in successive runs, not interleaved ones. Fusion, the panel layout and the vectorized
Adam arrived in one commit and were not measured separately.

## Against the peers

`python benchmarks/peers/compare.py train --repeat-count 5` and `score`, at `fb06e88`, on the loaded Zen 5 host. Medians and
ranges of alternating runs. Scoring is 240 heads on 5,120 rows with 8 cores, three runs each.

| | BF16 | f32 | AVX2 | Fastest f32 peer | PyTorch BF16 |
|---|---|---|---|---|---|
| Steps/s, 2 x 64 | 6,263 (4,117-6,621) | 4,536 (3,333-4,997) | 2,544 (1,872-2,793) | 2,796 (1,677-2,833) | |
| Steps/s, 2 x 256 | 688 (488-742) | 374 (336-393) | 203 (175-213) | 284 (223-325) | |
| Scoring ms, 2 x 64 | 28 (22-31) | 31 (21-35) | 49 (49-71) | 399 (393-458) | 454 (404-494) |
| Scoring ms, 2 x 256 | 192 (188-206) | 323 (236-325) | 550 (497-616) | 1,490 (1,263-1,905) | 788 (743-998) |
| Scoring s, 3 x 900 | 2.2 (2.0-2.3) | 3.6 (3.3-3.9) | 6.8 (5.5-8.7) | 9.2 (8.4-10.1) | 2.8 (2.3-3.5) |

The peers are JAX for training and NumPy for scoring, both free to use AVX-512. Twice JAX needs BF16 at both widths. At
3 x 900, PyTorch in BF16 is within 1.3x of our BF16, but it also rounds the inputs and outputs to 8 bits.

## Wrong guesses

- Loading one value of each sampled row in a first loop was expected to hide the cache misses. A row spans two or three
  cache lines, and sampling still took 12% of a 2 x 64 step. Prefetching every line gained with BF16, but not visibly in f32.
- Sums across lanes looked like a 25% overhead on the BF16 weight gradient. At batch 128 the profile showed about 50%.
  Transposing the inputs removed it there, and changed nothing at batch 256. The lane-sum BF16 kernel is in `30f0a60`.
- SiLU (13% of a step) looked limited by latency, but unrolling it gained nothing.
- Published JAX rates of 2,200 and 250 were too low a bar. Our own script, which gathers from one array and scans 50
  steps a call, reaches 2,800 and 274.

## What is left

At 2 x 256 in BF16, packing operands takes 9 to 13% of a step, and Adam with the target blend 9%. The working set exceeds
the 1 MiB L2 cache. Keeping activations only in BF16 would remove part of the packing. With AVX2, 16-bit integer products
might double the rate, but need a scale per tensor and were not tried.
