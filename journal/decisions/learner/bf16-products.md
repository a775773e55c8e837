# BF16 products

## Problem

`vdpbf16ps` does twice the arithmetic of an f32 FMA, and wide networks need that (`network-kernels.md`). But BF16 keeps 8
significant bits, and the merge depends on advantages that are about 1% of the values that they come from.

## Design

Only products between two hidden layers of width 64 or more use BF16, with f32 accumulation. The first layer stays in f32,
so that a small change of an input is not rounded away, and so do the last layer, the parameters, Adam and layer
normalization. Operands are packed on each pass. Term `t` is paired with term `t + half`, not with its neighbor, so one
elementwise routine packs weights, activations and deltas for all three products.

Two extensions came [later](first-round-cost.md): the weight gradient of every layer with at least 16 inputs and 32 outputs, and the first layer
of the dynamics model during its training, whose inputs are whitened (`Precision::Bf16Inputs`).

## Accuracy

`cargo run --release -p pessimist-nn --example benchmark -- fit --step-count 6000 --widths 64,64 [--silu] [--bf16]` fits a
known function whose values vary by about 1 and whose advantages are about 0.012. Errors are root mean squares, relative to
the true advantages, from one seed. The last two columns compare BF16 with f32 evaluation of the same network.

| Network | Fit error, trained in f32 | Trained in BF16 | BF16 difference of outputs | BF16 input gradient |
|---|---|---|---|---|
| SiLU 2 x 64 | 4.6% | 4.6% | 15% | 0.09% |
| SiLU 2 x 256 | 9.0% | 8.9% | 11% | 0.13% |
| SiLU 3 x 900 | 6.6% | 6.6% | 15% | 0.10% |
| ReLU 2 x 64 | | 27% | 12% | 4.0% |
| ReLU 2 x 256 | | 35% | 9.5% | 1.0% |
| ReLU 3 x 900 | | 39% | 8.3% | 1.3% |

## Decision

- Training in BF16 lost nothing here.
- An advantage taken from the input gradient is safe in BF16, because the rounding is relative to the gradient itself.
- A difference of two outputs is not. The two passes round independently, and the noise exceeds a SiLU network's own error.
  An f32 first and last layer did not prevent that, against our expectation.

So `Precision::F32` is the default, and a caller opts in per `Tape`. Results in BF16 also depend on the CPU, since one
without the instruction runs f32. Propagating the difference of two passes through the layers should keep its relative
precision in BF16. It was not built, because one input gradient is cheaper than two passes per action.

## Reproducible results

Two seeded tests passed on a processor with BF16 and failed on one with only AVX2: training amplifies the rounding. One was a real bug of the merge
that the other processor's rounding had hidden. `PESSIMIST_NO_AVX512` selects the AVX2 kernels, which most plant PCs run, and `scripts/test` sets it.
The cost is that only the tests of `nn` now run the AVX-512 and BF16 kernels. Training with AVX2 is 27 to 36% slower, measured on two different machines.
