# The year benchmark against release 0.3.0

[The constraint critic](../decisions/learner/constraint-critic.md) reported 23 and 30% of the ceiling, and 0.3.0 had 40 to 45% on an easier benchmark.
This is a run of both binaries, ec42743 and 88b5b7d, on the benchmark and the `field_plant` of 88b5b7d.

## Method

```sh
cargo build --locked -p pessimist -p pessimist-plant --bin pessimist --example field_plant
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
