# Figures of earlier builds

The manual had these figures until 0.4.0. They come from release 0.3.0 and from builds since, and were not measured again on the final code.
[The final figures](figures-of-0-4-0.md) replace them. Times are of the release build on AMD EPYC virtual machines, and of one run unless stated.

## The whole night

    pessimist generate fleet
    python -m benchmarks.night fleet --added-days 1

This runs 120 agents with 51 million rows on 32 AVX2 cores, and checks the ledger. The seeds are 501 to 503.

| | Wall seconds | CPU seconds | Score |
|---|---|---|---|
| 0.2.0, 40 rounds | 198, 190, 244 | 6,028, 5,791, 7,314 | 66, 66, 74 |
| First night, 30 rounds | 81, 74, 92 | 2,015, 1,891, 2,345 | 66, 68, 76 |
| Following night | 56, 57, 65 | 1,322, 1,309, 1,550 | 69, 69, 76 |

A roofline is the stage's arithmetic at this processor's nominal 78 GFLOP/s a core.

| CPU seconds a site | Measured | Roofline |
|---|---|---|
| Import | 0.2 | 0.03, at 1 GB/s |
| Pretraining: first night, then every 28 days, or sooner with a short log | 4.4 | 1.9 |
| Imitating the operator: first night | 0.7 | 0.3 |
| Preprocessing and fine-tuning | 2.7 | 1.1 |
| Rollouts and critics | 2.7 | 1.3 |
| Safeguard model and calibration | 3.8 | Not computed |
| The replicas' share | 0.2 | Below |

## Separate machines

    python -m benchmarks.scaling.fleet --help

Three replicas with 8 cores each serve the field form at a round trip of 40 ms with 1% packet loss. A default upload is about 80 kB.
[The journal](../decisions/cluster/round-latency.md) has the setups. Times are in seconds.

| Sites | Round p50 | p99 | Acknowledgement p50 | p99 | Seal to publication |
|---|---|---|---|---|---|
| 120, with a core each | 0.50-0.55 | 4.6-5.0 | 0.12-0.13 | 0.38-0.40 | 0.30 |
| 1,000 on 120 cores, with a paused leader | 2.2-2.8 | 8-19 | 1.0-1.5 | 3.6-4.9 | 0.54-0.68 |
| 10,000, 9,000 of them replayed, with a leader's power loss | 17 | 31 | 7.8 | 35 | 1.5 |

The last of 120 plants has its policy after 22 to 24 s (0.2.0: 39 to 41). A round reaches its quorum in 0.16 s, against a roofline of
0.08. From seal to publication, the roofline is about 0.2 s. A replica peaks at 322 MB with 1,000 sites, and 1,013 MB with 10,000.

## A year of history

    python3 -m benchmarks.scaling.year --help

Three replicas with 8 cores each hold 14,600 rounds, during a run of 15,000 sites. The ledger has its full size, but only 70 history files do.
A follower restarts in 1.0 to 2.5 s, and a new replica votes after 21 to 24 s. `status` and the pages have at most 145 kB, and take 0.2 to 3.4 s,
the most at a round's peak. Allow each replica 20 GB a year for history files. [The journal](../decisions/cluster/long-history.md) has all runs.

## The burst

    taskset -c 0-7 python -m benchmarks.coordinator.burst --round-count 3

120 sites upload 20 MB each at once. A replica peaks at 421 MB.

| Seconds on 8 AVX2 cores | Measured | Roofline |
|---|---|---|
| All acknowledged (p50 1.9-2.1, p99 2.6-3.0) | 3.0-3.3 | 1.8, the disk |
| Remaining evaluation | 3.0-3.5 | 1.5 |
| Merge and check | 0.3 | 0.09 |
| First byte to publication | 6.6-6.8 | |
| Flower (`benchmarks/peers/flower_round.py`) | 16-25 | |

## Commands

    python -m benchmarks.scaling.run

This times every command, endpoint and page on a usual input, and on ten times that.

| Seconds on three cores of a busy machine | Usual | Ten times |
|---|---|---|
| **A plant: up to two years of log, 60 days of trial** | | |
| `init` | 0.7 | 4.5 |
| `advise`, the whole log | 0.5 | 3.5 |
| `advise --live`, the whole trial | 5.2 | 40 |
| `savings` | 0.3 | 2.8 |
| `control`, one step | 0.02 | 0.01 |
| **A cluster: 120 sites, 40 rounds** | | |
| `audit` | 0.16 | 0.29 |
| `backup` | 0.19 | 0.24 |

`python -m benchmarks.scaling.limits` exceeds each stated limit under a memory cap, and times the refusal.

## Network arithmetic

    cargo build --release -p pessimist-nn --example benchmark
    pip install -r benchmarks/peers/requirements.txt
    python benchmarks/peers/compare.py train
    python benchmarks/peers/compare.py score

Training is a twin-critic TD3+BC update on one core, in steps a second. Scoring is the forward pass of 240 critics on
5,120 rows with 8 cores, in milliseconds. These are medians of three. Pessimist uses BF16 where the processor has it; most
plant PCs have only AVX2. The BF16 machine was shared, so compare figures only within a row.
Training rounds differently with AVX-512, so set `PESSIMIST_NO_AVX512=1` to reproduce a seed's result on another processor.

| Instructions | Hidden layers | Training | Jitted JAX | Hardware limit | Scoring | Faster of NumPy and PyTorch |
|---|---|---|---|---|---|---|
| AVX2 | 2 x 64 | 2,449 | 1,680 | about 3,160 | 34 | 476 |
| AVX2 | 2 x 256 | 191 | 167 | about 238 | 296 | 493 |
| BF16 | 2 x 64 | 3,364 | 1,034 | 9,900 | 19 | 692 |
| BF16 | 2 x 256 | 300 | 142 | 860 | 122 | 837 |

## Heating

| Problem | Sites | Score on three seeds |
|---|---|---|
| `standard` | 120 | 65 (62 to 70) |
| `hard` | 120 | 53 (49 to 57) |
| `district-60`, a second simulator | 60 | 78 (76 to 79) |
| `district-60-held`, with setpoints held for 2 hours | 60 | 74 (70 to 79) |
| `alliance`, with a few manual steps a week | 12 | 7 (-17 to 22) |
| `alliance-dither` | 12 | 88 (85 to 93) |
| `alliance-sizes`, the same with 100-fold sizes in raw units | 12 | 86 (83 to 91) |

Small fleets score less. With `--scale 0.1`, eight `standard` fleets of 12 sites score 53 (38 to 61). They use seeds from 7300.

Over three more nights on logs that the policy produced, three `standard` fleets of 30 sites go from 69 (67 to 73) to 73 (71 to 74).

The [baselines](../../docs/method.md#baselines) ran on two `standard` fleets of 120 sites, 30 of them poor, with the simulator as the check. Each shows the best of three settings on those fleets.

| Default | `fedora` | `fedavg` | `ensemble-min` | `ensemble-mean` |
|---|---|---|---|---|
| 64 (61 to 67) | 33 (27 to 38) | -38 (-56 to -19) | -40 (-56 to -24) | -41 (-56 to -25) |

The minimum hardly moves the first policy, and the gate refuses most steps of the mean.

## Other tasks

| Problem | `crane` | `battery` | `mill` | `tank` | `greenhouse` | `reactor` | `building` |
|---|---|---|---|---|---|---|---|
| Scores on three seeds | 73 to 78 | 53 to 71 | 50 to 72 | 50 to 66 | 31 to 39 | 17 to 31 | -28 to -16 |

With their checks, the return is 2% above the best operator's on Pendulum, and 4% above it on Hopper, where one of three seeds is 15% below.
