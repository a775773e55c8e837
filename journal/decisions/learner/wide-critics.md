# Evaluating 120 critics of 20 MB

## Problem

The burst took 22 to 29 s from first byte to publication on 8 cores, against a target of half of Flower's 14 to 25 s. A replica
peaked at 1.4 GB. A critic of 4 x 1,820 units costs 82 GFLOP at 4,096 states, so a round is 9.8 TFLOP. That takes 3.1 s at the
393 GFLOPS that I measured for one Zen 5 core in BF16, and 12 s at a nominal 100 GFLOPS in AVX2.

## Steps

`taskset -c 0-7 python -m benchmarks.coordinator.burst --round-count 3`, on idle AVX2 machines. Each commit alternated three times with
85c7974 and Flower. Both timed rounds count; the gate refused round 2 in every build, after the same work.

| Commit | All acknowledged, s | Round, s | Flower's round 2, s | Replica, MB |
|---|---|---|---|---|
| 85c7974 | 4.3-5.1 | 22.3-24.8 | 14.3-22.6 | 1,415 |
| 237fe08: no decoded copies, smaller pools | 2.6-3.0 | 20.5-21.8 | | 529 |
| 85c7974, second machine | 5.0-5.6 | 26.7-29.4 | 16.2-25.2 | 1,444 |
| 779060f: also pruning | 3.0-3.3 | 6.3-6.8 | | 421 |

**No decoded copies.** Validation and scoring each converted the whole F16 tensor to `f32` twice. Now the finite check reads the bits,
and the forward pass decodes one block of rows at a time. That cut the time to the last acknowledgement by 40% and removed most of the memory.

I also expected the blocks to speed up the products, since the old pass read all weights for every 64 states. They did not:
0.29-0.41 against 0.29-0.39 core-seconds. Slicing the sums for the level 1 cache gained nothing either. The kernel was already
bound by arithmetic, so only fewer operations could help.

**Fewer operations.** Running each critic at a quarter of the states loses 1 to 2 points ([sampled-merge.md](sampled-merge.md)) and weakens
the bound on a minority. So every critic keeps its vote at every state, and runs whole only at a random sample of them. These are the mean
absolute errors of the gradients at the other states, relative to their mean magnitude, for three trained critics and three actions in NumPy:

| Approximation | Exact states | Units | Error |
|---|---|---|---|
| Outputs regressed on first-layer units | 512 | 192 | 12-66% |
| Each layer regressed on the one before | 256 | 96 | 4-12% |
| The same | 512 | 128 | 2-7% |
| **The same** | **512** | **192** | **1-5%** |

The chosen error is 4 to 15% of the error that the critics report for themselves. Whole nights used `compare --no-check --sites 24
--scale 0.05 --rounds 20` with critics of 3 x 512, since those of 20 MB train too slowly. Pruned minus exact, in points of the headroom:

| Units | Seeds | Differences |
|---|---|---|
| 128 | 21-23 | -0.9, -2.7, +0.4 |
| 192, chosen after the first two of those | 24-28 | +1.7, -1.0, -1.2, +0.7, -1.4 |

The last mean is -0.2 with a standard error of 0.6. A `calibration_count` of 2,048 gives the exact evaluation.

## The same result on every node

Critics ran in BF16 where the CPU had it, so an evaluation depended on the node that computed it. Layers under 256 units now run in
`f32`. For wider ones, the instruction equalled two `f32` additions, the high term first, in a million random cases. So other CPUs round
and order their operands that way, and a test compares the bits between instruction sets. The leader's policy fit still depends on its CPU.
