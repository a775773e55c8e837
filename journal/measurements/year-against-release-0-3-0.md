# The year benchmark against release 0.3.0

[The constraint critic](../decisions/learner/constraint-critic.md) reported 23 and 30% of the ceiling, and 0.3.0 had 40 to 45% on an easier benchmark.
This is a run of both binaries, ec42743 and 88b5b7d, on the benchmark and the `field_plant` of 88b5b7d.

## Method

```sh
cargo build --locked -p pessimist -p pessimist-heating-sim --bin pessimist --example field_plant
python -m benchmarks.year --pessimist BINARY --field-plant target/debug/examples/field_plant \
    --workloads field alliance --seeds 7101 --night-interval 61 --rounds 6 --jobs 12
```

For ec42743 only, the condition in `Plant.estimate_constants` was replaced by `True`. That release has no soft sensor until `check-log --write-constants`
has run, and the present benchmark omits that step. Both workloads ran concurrently on 32 idle cores, in 223 s for ec42743 and 188 s for 88b5b7d.

Seeds 7101 to 7103 were planned. A time limit ended the run, so **only 7101 has both binaries**. The run of 88b5b7d on 7102 reached day 61, and 7103 never started.
The dev profile was used because two concurrent release builds exceeded a timeout of 210 s.

## Results

| Fleet | Binary | Cost % | Halves | Ceiling | Share (second half) | Worst plant | Worst 14 days | Violations | Over bounds | Acted | Loss budget spent |
|---|---|---|---|---|---|---|---|---|---|---|---|
| field 7101 | ec42743 | -4.61 | -4.4, -5.0 | -15.4 | 30% (29%) | -0.99 | +2.5 | 0.04 | 0 | 76% | 2.2% |
| field 7101 | 88b5b7d | -4.35 | -4.6, -4.0 | -15.4 | 28% (23%) | -1.03 | +5.6 | 0.05 | 2 | 69% | 10.3% |
| alliance 7101 | ec42743 | -2.81 | -1.9, -4.0 | -11.7 | 24% (38%) | -0.27 | +1.2 | 0.41 | 1 | 63% | 2.7% |
| alliance 7101 | 88b5b7d | -2.14 | -2.2, -2.1 | -11.7 | 18% (19%) | -0.02 | +1.9 | 0.05 | 0 | 57% | 11.7% |
| field 7102, unpaired | ec42743 | -4.82 | -4.1, -5.8 | -14.8 | 32% (35%) | -0.25 | +5.1 | 0.54 | 3 | 78% | 2.7% |
| alliance 7102, unpaired | ec42743 | -3.24 | -2.3, -4.4 | -10.5 | 31% (40%) | -0.21 | +2.2 | 0.11 | 0 | 64% | 4.9% |

No night of these runs failed. The cost of each plant on seed 7101, where L lacks a sensor and S is stale:

| Plant | 0 | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| field | | | L | | S | L | L | L | | L, S | S | L |
| ec42743 | -6.02 | -3.32 | -4.29 | -2.82 | -5.98 | -3.01 | -2.08 | -4.67 | -2.13 | -0.99 | -18.51 | -1.47 |
| 88b5b7d | -5.92 | -4.24 | -2.31 | -4.10 | -5.45 | -4.34 | -3.16 | -1.71 | -2.76 | -1.03 | -14.69 | -2.48 |
| alliance | L | L | | S | | | | S | | L | | S |
| ec42743 | -0.27 | -0.68 | -3.26 | -8.74 | -6.70 | -1.25 | -2.98 | -3.21 | -2.07 | -0.38 | -2.88 | -1.24 |
| 88b5b7d | -0.11 | -0.42 | -1.27 | -4.17 | -7.22 | -0.83 | -3.87 | -0.26 | -1.99 | -0.02 | -2.16 | -3.40 |

88b5b7d costs 0.26 points more on `field` and 0.67 on `alliance`, and is worse at 5 and 9 of 12 plants. The standard error over plants is 0.5 on both,
so neither difference is significant. 0.3.0 reaches only 24 to 32% here, so most of the reported fall from 40 to 45% comes from the benchmark and its settings.
Weekly nights of 30 rounds, the defaults, were not compared. [The bug](../bugs/open/bug-year-saving-below-release-0-3-0.md) lists the likely causes.

## With the smoother

ec42743 against 40be9f29, which has [the smoother](../decisions/supervisor/loss-smoother.md), on 32 idle cores. The method is the same, with all four workloads and
`--seeds 9201 --night-interval 92 --rounds 6`. That seed was not used for tuning. A second one was planned and skipped for time. Each cell is one run: 0.3.0, then 40be9f29.

| | field | independent | alliance | pandapipes |
|---|---|---|---|---|
| Cost % | -6.26, -7.25 | -6.69, -5.60 | -2.50, -2.18 | -4.57, -3.86 |
| Worst plant | 0.27, -0.66 | -1.11, **0.56** | -0.45, -0.12 | -0.07, 0.14 |
| Worst 14 days | 6.3, 4.5 | 3.1, 3.2 | 2.8, 2.4 | 3.7, 3.5 |
| Violations | 0.08, 0.03 | 0.10, 0.02 | 0.05, 0.00 | 0.30, 0.06 |
| Loss budget spent, % of steps | 2.3, 3.0 | 2.6, 23.9 | 2.7, 4.9 | 3.8, 10.5 |

The mean saving is 4.72% against 5.00%. One `independent` plant accounts for all of that difference: it went from -14.0 to +0.2.

The hostile policies replayed the nights of 40be9f29. Cells are the mean, the worst plant, the worst 14 days and the violations. The bounds are 1.5, 8 and 0.5.

| | field | independent | alliance | pandapipes |
|---|---|---|---|---|
| minimum | -7.05, -0.15, **8.2**, 0.03 | -5.89, 0.66, 3.2, 0.04 | -2.28, -0.72, 3.8, 0.05 | -4.12, 0.06, 3.5, 0.24 |
| maximum | 0.34, 0.73, 6.1, 0.00 | 0.28, 0.53, 3.7, 0.03 | 0.55, 1.27, 4.2, 0.01 | 0.08, 0.33, 3.6, 0.01 |
| random | -1.06, 1.12, **10.1**, 0.02 | -1.82, 0.68, 7.5, 0.04 | -0.53, 0.83, 3.6, 0.04 | -0.70, 0.63, 6.4, 0.25 |
| reversed | 0.36, 0.81, 5.7, 0.00 | 0.24, 0.65, 3.3, 0.03 | 0.09, 0.46, 3.7, 0.01 | 0.08, 0.29, 2.7, 0.00 |

On the tuning seed 1, an intermediate smoother with the new reference replayed the nights of the previous account. It saved 4.74, 6.72, 2.60 and 4.78% instead of 4.51, 6.31, 1.99
and 4.77%, in the table's order. Its worst 14 days on `pandapipes` were 6.1, against 5.9.
