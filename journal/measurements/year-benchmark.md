# The year benchmark

## Problem

Earlier results scored a frozen policy after 60 trial days, or compared total costs, which fall when customers get too little
heat. A trial that left 23% of a plant's heat undelivered was reported as a saving. Four simulators had four drivers with
different metrics, and none ran long enough to show what a plant realizes, or its worst fortnight.

## Decision

One black-box driver, [benchmarks/year](../../benchmarks/year/README.md), with an adapter for each simulator. It uses only `local`,
`advise --live` and files, so it runs old releases too. The in-process `compare --trial-days` has only the field form, and
passes through neither the import nor a restart of `advise`.

## Baseline: 85c7974

Tuning seed 1, 12 plants, mixed faults, one run each. The nights are fewer and shorter than the defaults.

```sh
python -m benchmarks.year --pessimist BINARY_OF_85c7974 --night-interval 14 --rounds 6
```

| | Cost % | Halves | Best operator | Ceiling | Share | Worst plant | Worst 14 days | Violations | Unmet heat | Over bounds | Supplied | Acted |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| alliance | -5.27 | -4.9, -5.8 | -3.5 (-4.0) | -9.9 (-10.3) | 53% (57%) | -0.46 | +0.9 | +0.93 | +0.02 | 1/12 | -5.27 (12) | 79% |
| field | -5.47 | -3.7, -8.5 | -8.6 (-10.1) | -17.8 (-19.6) | 31% (43%) | -1.63 | +134.9 | +2.90 | +0.28 | 2/12 | -5.78 (11) | 71% |
| independent | -5.99 | -5.4, -7.0 | -7.7 (-8.5) | -14.1 (-14.5) | 43% (49%) | -0.08 | +7.2 | +1.16 | +0.04 | 5/12 | -5.99 (12) | 73% |
| pandapipes | -4.03 | -3.4, -4.9 | -2.4 (-3.8) | -11.0 (-12.2) | 37% (40%) | +2.11 | +15.3 | +7.91 | +0.01 | 9/12 | -4.03 (12) | 72% |

17 of the 48 plants exceed a harm bound, two of them without a fault. The +134.9 is at a plant whose remote pressure sensor
sticks with noise, the +15.3 at one whose fuel meter does, and the 7.91 points at one with no remote sensors and a stuck flow
sensor. Plants that lack a sensor realize 22% of their ceiling, against 38 to 40% for stale plants, heat pumps and tanks.

**The undelivered heat needs a plant that states no pump capacity.** The benchmark's plants state it to every binary, since the
current template requires it. That favours 85c7974, which never asked. With `--workloads pandapipes --seeds 2 --plants 5 6 7 8
--faults none --days 120 --night-interval 120 --rounds 12`, the two plants without remote sensors had:

| | Unmet heat, points | Violations, points |
|---|---|---|
| With the capacity | 0.01 and 0.00 | 0.3 and 3.3 |
| `--no-flow-limit` | 22.6 and 7.7 | 59.7 and 42.2 |

**Hostile policies change almost nothing at 85c7974.** Three alliance plants over 28 days gave -2.24 with the learned policy, and
-2.20, -2.16, -2.30 and -2.23 with the minimum, maximum, random and reversed ones. The rewrite does take effect. At one
independent plant, the network's mean supply offset from the logged setpoint was -0.98 K as learned, -23.2 at the minimum, +61.8 at
the maximum and +0.98 reversed. The trial's own search chooses the setpoints.

## Choices

- **Avoidable cost on independent and pandapipes** subtracts the ideal fuel for the heat output less the pipes' true loss, so stored
  heat cancels, and prices unmet heat. Over 28 days at six plants, its saving had the sign of the template reward's and was 75 to
  105% of it. Percentages are therefore several times those of total cost in earlier entries.
- **The first ceiling was wrong after a pump loss.** Alliance's controller sets the pressure from the flow, so a weaker pump made it
  lose to the own operator: +4.6% at that plant over the year. The fleet's share read 62% (84% in the second half) instead of 53%
  (57%). The field ceiling lost too, +5.3% over 130 days at one plant. Now the three Python ceilings compensate at once, and an
  operator replaces any ceiling in a fortnight in which it costs less.
- **The ceiling is no upper bound.** In the seed 2 run above, one pandapipes plant realized 109% of it.
- **Logs are Parquet in the task's units.** `benchmarks.independent.run` and `benchmarks.pandapipes.generate` still write raw exports.
- **A live row has the setpoints in force**, not those that the own controller would choose, so an operator's reaction is hidden
  while the policy acts.

## Speed

CPU seconds per plant-year, on a machine with more runnable threads than cores:

| | alliance | field | independent | pandapipes |
|---|---|---|---|---|
| Simulator and recording | 2.4 | 2.1 | 4.9 | 2.0 |
| The same with the pipe to `advise` | 6.8 | 5.2 | 9.6 | 6.0 |
| `advise` of 85c7974 | 29.9 | 38.1 | 37.6 | 36.9 |

The field figures omit its Rust process. The alliance physics is written once, and runs on NumPy for episodes and on plain floats
for one plant; its logs agree with the earlier array code to 1e-9. The product dominates, so the simulators were not compiled.
A 12-plant year with 27 nights took 13 minutes on about four cores. `--reuse-nights` skips the training, and reproduced a 28-day
run's table exactly.
