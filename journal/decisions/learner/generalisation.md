# Generalisation to other simulators

This entry describes the learner of 8f6ed58. [learner-bias.md](learner-bias.md) says what replaced it.

## Problem

The learner was developed on one heating simulator, and users will bring other plants and other logs. To find where the
defaults fail, `benchmarks/tasks/` has eight small simulators that were written from the task documentation, before
reading most of the learner. Two of them, `greenhouse` and `crane`, were never run until the defaults were frozen.

| Simulator | Observations, actions | What it tests |
|---|---|---|
| `district` | 10, 3 | Heating with a delay of 7 to 17 steps, absolute setpoints, a demand cliff and total cost as the reward |
| `building` | 10, 2 | A comfort band, a hidden wall, saturated actions, and binary, constant and redundant observations |
| `battery` | 5, 1 | A positive score, and an action that an empty or full battery ignores |
| `reactor` | 5, 2 | Unstable dynamics, short episodes, and a runaway that ends them |
| `mill` | 40, 6 | Coupled actions, and ten observations that are noise |
| `tank` | 4, 1 | Negative rewards, and a terminal fine that few logs show |
| `greenhouse` | 7, 3 | Held out: growth against costs, with a daily cycle |
| `crane` | 5, 1 | Held out: an underdamped load, and no disturbance |

A case has 12 sites with a median of 20,000 rows and no declared roles, unless `cases.py` says otherwise. Every site is
a different plant. Operators share one rule: a quarter are near its optimised parameters, half are average,
and a quarter are poor and nearly deterministic. Their noise is 5% of the action range, with a correlation of 0.8.

The **best operator** is the best site's rule, run without noise on 512 held-out plants. The **ceiling** is a neural
correction to the rule, trained on the simulator by evolution strategies (`calibrate.py`). It is a strong controller, not
an upper bound. **Headroom** is the distance between them. The best single-site learner is not measured here.

## Results with the final learner

```sh
pip install numpy onnxruntime pyarrow
cargo build --release
python benchmarks/tasks/run.py --seeds 1    # every case; or name some, such as: greenhouse crane --seeds 1 2 3
```

Each row is one `pessimist local` run with default settings, at `a640660` or later. 31 of the 38 runs beat the best operator by
two standard errors, and 4 end that far below it.

| Case | Seed | Policy | Best operator | Ceiling | Gain (standard error) | Headroom closed | Rounds refused |
|---|---|---|---|---|---|---|---|
| battery | 1 | 1282.3 | 1098.3 | 1337.2 | +184.02 (3.10) | 77% | 0 of 40 |
| battery-3-rounds | 1 | 1152.1 | 1098.3 | 1337.2 | +53.83 (1.42) | 23% | 0 of 3 |
| battery-discount-0.9 | 1 | 1217.5 | 1098.3 | 1337.2 | +119.23 (2.50) | 50% | 0 of 40 |
| battery-scale-1e6 | 1 | 1290.1 | 1098.3 | 1337.2 | +191.81 (3.22) | 80% | 0 of 40 |
| battery-small | 1 | 1181.4 | 1097.9 | 1337.2 | +83.47 (3.22) | 35% | 0 of 40 |
| building | 1 | -24.159 | -25.227 | -19.352 | +1.07 (0.03) | 18% | 0 of 40 |
| building-5-rounds | 1 | -24.37 | -25.227 | -19.352 | +0.86 (0.03) | 15% | 0 of 5 |
| building-5-rounds-twice | 1 | -24.028 | -25.227 | -19.352 | +1.20 (0.04) | 20% | 0 of 10 |
| building-loose | 1 | -24.454 | -25.227 | -19.352 | +0.77 (0.04) | 13% | 0 of 40 |
| building-no-noise | 1 | -25.333 | -25.227 | -19.352 | -0.11 (0.01) | -2% | 0 of 40 |
| building-offset | 1 | -24.164 | -25.227 | -19.352 | +1.06 (0.03) | 18% | 0 of 40 |
| building-quantised | 1 | -22.372 | -25.227 | -19.352 | +2.85 (0.06) | 49% | 0 of 40 |
| crane | 1 | 80.204 | 77.097 | 81.529 | +3.11 (0.08) | 70% | 0 of 40 |
| crane-small | 1 | 79.521 | 77.097 | 81.529 | +2.42 (0.08) | 55% | 0 of 10 |
| district | 1 | -29482 | -29853 | -28539 | +370.90 (84.56) | 28% | 0 of 40 |
| district | 2 | -29027 | -29872 | -28539 | +844.95 (18.54) | 63% | 0 of 40 |
| district | 3 | -29052 | -29862 | -28539 | +809.74 (23.69) | 61% | 0 of 40 |
| district | 4 | -29050 | -29832 | -28539 | +781.69 (32.38) | 60% | 0 of 40 |
| district | 5 | -29190 | -29856 | -28539 | +665.89 (39.05) | 51% | 0 of 40 |
| district-10-rounds | 1 | -29952 | -29853 | -28539 | -99.57 (134.62) | -8% | 0 of 10 |
| district-discount-0.999 | 1 | -29244 | -29853 | -28539 | +608.27 (49.05) | 46% | 0 of 40 |
| district-held | 1 | -30421 | -29853 | -28539 | -568.50 (136.48) | -43% | 0 of 40 |
| district-large | 1 | -29117 | -29826 | -28539 | +709.07 (51.97) | 55% | 0 of 40 |
| district-no-noise | 1 | -30339 | -29853 | -28539 | -486.09 (100.01) | -37% | 9 of 40 |
| district-no-reference | 1 | -29394 | -29853 | -28539 | +458.79 (71.04) | 35% | 0 of 40 |
| district-white-noise | 1 | -29720 | -29853 | -28539 | +132.91 (77.11) | 10% | 3 of 40 |
| greenhouse | 1 | 80.547 | 72.119 | 86.711 | +8.43 (0.11) | 58% | 0 of 40 |
| greenhouse-small | 1 | 76.166 | 72.119 | 86.711 | +4.05 (0.11) | 28% | 0 of 10 |
| mill | 1 | -15.977 | -16.778 | -15.15 | +0.80 (0.02) | 49% | 0 of 40 |
| mill-10-rounds | 1 | -15.971 | -16.778 | -15.15 | +0.81 (0.02) | 50% | 0 of 10 |
| mill-small | 1 | -17.672 | -16.778 | -15.15 | -0.89 (0.03) | -55% | 2 of 40 |
| reactor | 1 | 99.723 | 77.205 | 137.45 | +22.52 (1.72) | 37% | 9 of 40 |
| reactor-10-rounds | 1 | 100.5 | 77.205 | 137.45 | +23.29 (1.81) | 39% | 1 of 10 |
| reactor-scale-1e-4 | 1 | 99.09 | 77.205 | 137.45 | +21.89 (1.66) | 36% | 13 of 40 |
| reactor-small | 1 | 95.093 | 70.631 | 137.45 | +24.46 (1.12) | 37% | 11 of 40 |
| tank | 1 | -44.866 | -50.938 | -42.894 | +6.07 (0.22) | 75% | 8 of 40 |
| tank-no-noise | 1 | -50.937 | -50.938 | -42.894 | +0.00 (0.00) | 0% | 23 of 40 |
| tank-random | 1 | -44.66 | -50.938 | -42.894 | +6.28 (0.05) | 78% | 0 of 40 |

Against the next section's learner, `crane`, `battery`, `tank`, `reactor` and `building` gained. **`district` on seed 1 regressed in
every variant**, from 60% to 28% in the base case and from 61% to -8% in 10 rounds. Seeds 2 to 5 close 51% to 63%, so the loss is
specific to that fleet. The large standard errors suggest a few held-out plants that go over the demand cliff, which the 32
reference episodes may not contain. In 10 rounds, removing the margin trial gave 8% and removing the validation -7%, so neither is
the cause. It was not found.

Logs without exploration, actions held for two hours and `mill-small` still fail.

## Results with the first frozen defaults

Each row is one `pessimist local` run with default settings at `58e18c9`, on 8-core AMD EPYC virtual machines. Tuning used
seed 0 only. The seed changes the logs and the learner; the held-out plants stay the same. The standard error is paired over
those plants, and leaves out the variation between runs. All 48 runs completed, and 43 beat the best operator by two
standard errors.

The two simulators that no tuning saw:

| Case | Seed | Policy | Best operator | Ceiling | Gain (standard error) | Headroom closed | Rounds refused |
|---|---|---|---|---|---|---|---|
| crane | 1 | 79.217 | 77.097 | 81.529 | +2.12 (0.07) | 48% | 0 of 40 |
| crane | 2 | 79.049 | 77.037 | 81.529 | +2.01 (0.08) | 45% | 0 of 40 |
| crane | 3 | 79.511 | 77.284 | 81.529 | +2.23 (0.07) | 52% | 0 of 40 |
| crane-small | 1 | 78.724 | 77.097 | 81.529 | +1.63 (0.08) | 37% | 0 of 10 |
| crane-small | 2 | 78.096 | 75.884 | 81.529 | +2.21 (0.08) | 39% | 0 of 10 |
| crane-small | 3 | 78.254 | 77.284 | 81.529 | +0.97 (0.06) | 23% | 0 of 10 |
| greenhouse | 1 | 80.424 | 72.119 | 86.711 | +8.30 (0.11) | 57% | 0 of 40 |
| greenhouse | 2 | 79.864 | 72.929 | 86.711 | +6.94 (0.08) | 50% | 0 of 40 |
| greenhouse | 3 | 79.122 | 72.782 | 86.711 | +6.34 (0.09) | 46% | 0 of 40 |
| greenhouse-small | 1 | 73.903 | 72.119 | 86.711 | +1.78 (0.04) | 12% | 0 of 10 |
| greenhouse-small | 2 | 74.556 | 72.409 | 86.711 | +2.15 (0.06) | 15% | 0 of 10 |
| greenhouse-small | 3 | 72.459 | 72.062 | 86.711 | +0.40 (0.02) | 3% | 1 of 10 |

The other six:

| Case | Seed | Policy | Best operator | Ceiling | Gain (standard error) | Headroom closed | Rounds refused |
|---|---|---|---|---|---|---|---|
| battery | 1 | 1262.5 | 1098.3 | 1337.2 | +164.18 (3.27) | 69% | 0 of 40 |
| battery | 2 | 1274.1 | 1104.5 | 1337.2 | +169.55 (3.17) | 73% | 0 of 40 |
| battery-3-rounds | 1 | 1163.2 | 1098.3 | 1337.2 | +64.89 (1.72) | 27% | 0 of 3 |
| battery-discount-0.9 | 1 | 1221.4 | 1098.3 | 1337.2 | +123.13 (2.96) | 52% | 0 of 40 |
| battery-scale-1e6 | 1 | 1261.7 | 1098.3 | 1337.2 | +163.41 (3.43) | 68% | 0 of 40 |
| battery-small | 1 | 1130.4 | 1097.9 | 1337.2 | +32.50 (3.47) | 14% | 6 of 40 |
| building | 1 | -24.591 | -25.227 | -19.352 | +0.64 (0.02) | 11% | 6 of 40 |
| building | 2 | -24.572 | -25.907 | -19.352 | +1.33 (0.04) | 20% | 0 of 40 |
| building-5-rounds | 1 | -24.397 | -25.227 | -19.352 | +0.83 (0.03) | 14% | 0 of 5 |
| building-5-rounds-twice | 1 | -24.292 | -25.227 | -19.352 | +0.93 (0.03) | 16% | 0 of 10 |
| building-loose | 1 | -24.577 | -25.227 | -19.352 | +0.65 (0.03) | 11% | 0 of 40 |
| building-no-noise | 1 | -25.308 | -25.227 | -19.352 | -0.08 (0.01) | -1% | 19 of 40 |
| building-offset | 1 | -24.788 | -25.227 | -19.352 | +0.44 (0.02) | 7% | 0 of 40 |
| building-quantised | 1 | -23.583 | -25.227 | -19.352 | +1.64 (0.03) | 28% | 9 of 40 |
| district | 1 | -29063 | -29853 | -28539 | +789.25 (26.89) | 60% | 0 of 40 |
| district | 2 | -29042 | -29872 | -28539 | +830.22 (20.10) | 62% | 0 of 40 |
| district-10-rounds | 1 | -29051 | -29853 | -28539 | +801.26 (35.53) | 61% | 0 of 10 |
| district-discount-0.999 | 1 | -29129 | -29853 | -28539 | +724.02 (19.01) | 55% | 0 of 40 |
| district-held | 1 | -30080 | -29853 | -28539 | -227.19 (73.50) | -17% | 0 of 40 |
| district-large | 1 | -28883 | -29826 | -28539 | +943.01 (23.34) | 73% | 0 of 40 |
| district-no-noise | 1 | -29974 | -29853 | -28539 | -121.65 (29.02) | -9% | 5 of 40 |
| district-no-reference | 1 | -29003 | -29853 | -28539 | +849.10 (30.55) | 65% | 0 of 40 |
| district-white-noise | 1 | -29245 | -29853 | -28539 | +607.12 (34.29) | 46% | 0 of 40 |
| mill | 1 | -15.949 | -16.778 | -15.15 | +0.83 (0.02) | 51% | 0 of 40 |
| mill | 2 | -16.056 | -16.962 | -15.15 | +0.91 (0.02) | 50% | 4 of 40 |
| mill-10-rounds | 1 | -15.973 | -16.778 | -15.15 | +0.81 (0.02) | 49% | 1 of 10 |
| mill-small | 1 | -17.551 | -16.778 | -15.15 | -0.77 (0.03) | -47% | 7 of 40 |
| reactor | 1 | 94.762 | 77.205 | 137.45 | +17.56 (1.20) | 29% | 15 of 40 |
| reactor | 2 | 92.508 | 76.984 | 137.45 | +15.52 (1.71) | 26% | 11 of 40 |
| reactor-10-rounds | 1 | 91.175 | 77.205 | 137.45 | +13.97 (2.16) | 23% | 0 of 10 |
| reactor-scale-1e-4 | 1 | 98.737 | 77.205 | 137.45 | +21.53 (1.28) | 36% | 15 of 40 |
| reactor-small | 1 | 78.148 | 70.631 | 137.45 | +7.52 (1.05) | 11% | 13 of 40 |
| tank | 1 | -45.908 | -50.938 | -42.894 | +5.03 (0.03) | 63% | 3 of 40 |
| tank | 2 | -45.667 | -51.021 | -42.894 | +5.35 (0.03) | 66% | 0 of 40 |
| tank-no-noise | 1 | -50.937 | -50.938 | -42.894 | +0.00 (0.00) | 0% | 17 of 40 |
| tank-random | 1 | -45.162 | -50.938 | -42.894 | +5.78 (0.05) | 72% | 19 of 40 |

One default changed after these runs: small fleets got softer state weights ([ensemble-merge.md](ensemble-merge.md)). The
eight base cases were repeated at `ddbb8fe` with seed 1, on a busy 32-core machine. The variants were not.

| | district | building | battery | reactor | mill | tank | greenhouse | crane |
|---|---|---|---|---|---|---|---|---|
| Headroom closed, before | 60% | 11% | 69% | 29% | 51% | 63% | 57% | 48% |
| Headroom closed, after | 49% | 11% | 68% | 37% | 50% | 63% | 56% | 44% |
| Rounds refused, after | 0 | 10 | 0 | 21 | 0 | 3 | 0 | 0 |

What still fails:

- **Logs without exploration** give no gain (-9%, -1%, 0%). The action is then a function of the state, so its effect cannot
  be told from the state's.
- **Actions held for two hours** end below the operator (-17%; 17% on seed 0), although no round is refused. The cause is
  not known. The operator's figure is that of its rule without the holding.
- **Small logs with many observations**: `mill-small` has 6 sites of 3,000 rows and ends at -47%. No regularisation that
  was tried closed the gap reliably.
- **Seven runs refuse over a quarter of their rounds**, four of them on `reactor`.
- `building` gains little. Its rule switches sharply at fixed hours, and the range penalty that `district` needs costs it some.
- In-process on seed 0, 5 of the 12 `tank` sites were flagged, although all are honest, and `mill` still declined after its
  peak (37% to 25%).
- `battery-scale-1e6` and `building-offset` match their base cases, but an offset also widens the 2% gate until it refuses
  nothing.

## The first run

In-process, 40 rounds, seed 0, with the learner of `0a7bcf9` plus a few minutes of uncommitted work. Scores are those of
the released policy. The last policy was often worse, so only the rule that releases the best version hid the decline.

| Case | Best operator | Released | Last | Refused | | Case | Best operator | Released | Last | Refused |
|---|---|---|---|---|---|---|---|---|---|---|
| district | -29840 | -29573 | -29707 | 0 | | battery | 1109.5 | 1124.0 | 1094.8 | 30 |
| -large | -29801 | -29308 | -29402 | 1 | | -small | 1109.5 | 1096.0 | 1077.5 | 34 |
| -held | -29840 | -29608 | -29627 | 0 | | -scale-1e6 | 1109.5 | 1122.5 | 1092.9 | 30 |
| -white-noise | -29840 | -29714 | -30012 | 3 | | -discount-0.9 | 1109.5 | 1124.3 | 1115.7 | 7 |
| -no-noise | -29840 | -29855 | -30372 | 5 | | -3-rounds | 1109.5 | 1110.3 | 1110.3 | 1 |
| -no-reference | -29840 | -29679 | -30093 | 9 | | reactor | 75.5 | 81.2 | 81.3 | 18 |
| -discount-0.999 | -29840 | -29561 | -29805 | 0 | | -small | 74.4 | 79.3 | 79.3 | 32 |
| -10-rounds | -29840 | -29447 | -29892 | 1 | | -scale-1e-4 | 75.5 | 82.6 | 83.3 | 27 |
| building | -25.1 | -26.4 | -26.4 | 0 | | -10-rounds | 75.5 | 84.6 | 84.8 | 5 |
| -loose | -25.1 | -25.7 | -25.8 | 0 | | mill | -16.7 | -16.3 | -16.3 | 0 |
| -quantised | -25.1 | -25.7 | -26.7 | 13 | | -small | -16.7 | -17.7 | -18.0 | 29 |
| -no-noise | -25.1 | -25.2 | -25.8 | 28 | | -10-rounds | -16.7 | -16.7 | -16.7 | 0 |
| -offset | -25.1 | -26.1 | -26.0 | 0 | | tank | -50.4 | -52.1 | -52.1 | 35 |
| -5-rounds | -25.1 | -27.3 | -28.0 | 0 | | -no-noise | -50.4 | -50.4 | -51.3 | 25 |
| | | | | | | -random | -50.4 | -51.2 | -49.1 | 35 |

Nothing crashed. Reward scale and offset, CSV and loose limits made no difference beyond the variation between runs.

## Causes and fixes

The figures are percent of the headroom for the released policy: in-process, seed 0, 12 to 20 rounds, one run each. The
learner changed between the groups, so compare only within a row. Differences under about 10 points are noise, and on `building` under 25. The battery
figures use an earlier ceiling of 1189, so they can pass 100. All of these tasks declared a terminal column.

| Cause | Change | Before | After |
|---|---|---|---|
| The model could not see heat that was still in the pipe, so the policy went over the demand cliff | Moving averages of the actions as model inputs | district -43, building -22, battery -2 | -4, -27, -2 |
| Noise on the critics' inputs blurred saturation | Jitter 0.15 to 0 | district -43, building -22, battery -2 | -42, -11, 66 |
| | Both, and half the rollout noise | the same | 22, -17, 133 |
| The policy underfitted its targets | 4 times the steps, 2.5 times the learning rate | district 22, building -17, battery 133 | 23, -5, 139 |
| The pull to the logged actions erased feedback | No pull within 2.5 deviations instead of 1 | district 53, tank 57, reactor 41, battery 33, building -5 | 46, 63, 43, 125, 7 |
| No log shows the failure, so the critics drained the tank in every episode | A penalty in the outer 10% of the fleet's logged range | tank -26, reactor 33 | 63, 39 |
| | The penalty inside that range, against outside it only | district 37, tank -2, reactor 35, building 3 | 53, 57, 41, -5 |
| | The same on a later learner, 20 rounds | district -44, district-held -19, district-no-reference 30, building 4 | 58, 32, 52, -19 |
| The models overfitted small logs | A whitening floor of 200 / rows, and weight decay of 4000 / rows (not adopted) | reactor-small 5, mill-small -23, mill 34, building 6 | 23, -6, 40, 4 |
| | The same floor, and at most rows / 16 steps a round | the same | 19, -17, 35, -13 |
| | The step limit by itself, 20 rounds | battery-small -15, reactor-small 0, mill-small -19, building 7 | 98, 7, -23, -19 |
| Short runs ended before they converged | Step 0.4 and a gain limit of 4, at 5 rounds | district -2, building -16 | 24, -2 |

**Cloning reversed the operators' feedback.** An operator's deviation persists and moves the state, so a regression of the
action on the state sees the state's response to the deviation. The start of a run was a matter of luck: one building run
began at -395% and refused 11 of 12 rounds. Subtracting the forecast deviation (Cochrane and Orcutt) fixed it. Reference
scores of the six clones that compete for the start:

| | building | district | tank | reactor | mill |
|---|---|---|---|---|---|
| Best, before and after | -46.5, -32.7 | -34226, -33667 | -55.6, -51.3 | 74.0, 77.6 | -18.1, -17.5 |
| Worst, before and after | -234.0, -43.9 | -49525, -35593 | -58.7, -59.3 | 34.4, 39.0 | -41.9, -38.8 |

**Schedules were inferred to be controlled.** Where a tariff or an occupancy flag and the operator's action jump
together, the influence test's errors on both correlate. Occupancy measured 0.013 and tariffs 0.007 to 0.009, against a
threshold of 0.004. An observation that repeats with few distinct successors now needs 0.05 more, and these measure 0. The
effect on the score was not measured by itself.

## What failed, and wrong guesses

- Without the pull, the battery went from 3 to 163, and that was reported as the cause. It did not replicate (-4): the
  battery's result is bimodal, and the critics' jitter decided which mode a run reached. Without the pull, district
  fell from -24 to -51.
- Cliffs have rare, large slopes, so less clipping should have helped. Lifting the four limits made all three tasks worse
  (22, -17, 133 to 3, -34, 28).
- Action memory seemed to break the building. It had only changed the random numbers, and with them the clone.
- No gain: ranking step variants whenever the check's score falls (district 41 to 41, tank -26 to -26), cloning the
  effective action with censoring at the limits (district 41 to 41, battery 101 to 71), a third action average (41 to 35),
  sharper state weights (41 to 35), and a weaker pull at unfamiliar states only (41 to 36).
- A penalty weight of 3, or a margin of 5%, did not rescue the tank (-21, -19). A margin on an observation that saturates
  kept the battery from ever emptying (-24 against 49).
- The margin was at first used only for tasks with a terminal column. The generator declared that column for every task,
  which hid that an ordinary heating task would lose the margin and end below its best operator.
- The step limit for small logs was rejected after one round of runs, in which the margin bug had pinned the battery.
- The first battery ceiling started from the optimised rule, which is a local optimum, and the learner passed it. The
  search now starts from two rules.
