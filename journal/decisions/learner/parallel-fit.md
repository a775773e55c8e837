# Fitting a wide global policy

## Problem

With a 3 x 900 policy, about 18 s between the last acknowledgement and publication were one thread's fit and the check.
The target is 3 s, and a new leader must repeat the merge with the same result on any number of cores.

The fit is 2,000 steps of 1.26 GFLOP, and the check 0.48 TFLOP in `f32`. On 8 cores the roofline is 3.8 s with AVX2 and
1.1 s with BF16. Without BF16 the target therefore needs more cores or fewer steps.

## Options

Splitting the batch was not built: every thread would need its own 6.5 MB gradient, and their sum would depend on the
split. Splitting each layer's units leaves every sum on one thread, so the bits equal those of the serial fit.

Steps a second of `benchmark fit --widths 900,900,900 --bf16 --silu`, one run each on a heavily loaded Zen 5:

| Threads | 1 | 2 | 4 | 5 |
|---|---|---|---|---|
| Each phase on rayon | 89 | 129 | 181 | 181 |
| Each phase on spinning threads with fixed shards (chosen) | 63 | 149 | 274 | 303 |

Both first columns ran the same serial code, which shows the noise. A step has 11 phases. Rayon's workers slept between
them, and work stealing moved a shard's weights and moments between caches. With the chosen option 34% of the samples are
products, 14% Adam, 20% copies and packing, and about 20% waiting.

I had assumed that the check was single-threaded. It runs 8 batches of 32 episodes in parallel, but a batch filled only
half of an AVX-512 panel. Such batches now use half-width kernels. That gain was not timed by itself.

On 8 idle AVX2 cores, with arrivals over 15 s, the round now closes 9.5 to 9.8 s after the last acknowledgement. The old
commit's run beside it hit the benchmark's time limit, so there is no paired figure.

## What is left

Publishing BF16 weights and activations from their owners would save most of the copies, but would change the pairing of
terms, and so the bits of the serial path.
