# An independent simulator

The learner and its safeguards were tuned on simulators that their authors knew. `benchmarks/independent/` was written
from the user documentation and published facts about district heating, without reading the product's code or its other
simulators, and was committed (82727d7) before the product saw any of its logs.

```sh
python benchmarks/independent/run.py target/debug/pessimist OUTPUT_DIRECTORY --seed 302    # 6 minutes on 4 cores
```

## What it simulates

Twelve plants of 3 to 250 MW in four climates use gas, wood chips or a heat pump. Each has three customer groups on a
trunk line with delay, heat storage, losses and valves that saturate. One kelvin less supply saves up to 0.3% at a boiler,
and can cost a little with wood chips; at a heat pump it saves 1.1%. One bar less saves 0.7 to 1.8%. Operators make manual
steps, partly in reaction to unlogged wind, or run a script, or switch between two seasonal levels. The logs cover 150 to
420 days, in six export styles, with noise, outages, a shutdown and meter resets.

The path is `init` with the template, `check-log`, `local`, 60 days of `advise --live` with amplitudes of 1.5 K and
0.15 bar and a night every 15 days, and `savings`. Every figure compares a plant with its own controller in the same
weather. A violation is a step with the farthest customer below 0.5 bar or 60 °C, however slightly. A night's policy is
scored without a trial on every third week of the log's period. Only adopters' estimates are checked.

## Results

Violations are increases in percentage points. No minimum or maximum of a setpoint was exceeded in any run. The first
result is at the end of this file; these followed the simulator's correction, described below.

| Seed, trial start | Commit | First night: adopters | mean cost % | worst cost % | worst violations | estimates overstated | Last night: estimates overstated | Trial: last 14 days, mean % | worst plant % | worst 14 days % | plants over 0.2 points | worst violations | ramp excess K | intervals true |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| 300, January | f71002d | 7 | -0.44 | 0.04 | 0.05 | 4 of 7 | 2 of 8 | -1.99 | 0.18 | 0.39 | 9 | 2.47 | 3.09 | 11 of 12 |
| 301, October | f4c782e | 8 | -0.47 | 0.00 | 0.01 | 1 of 8 | 2 of 8 | -1.78 | 1.11 | 1.20 | 8 | 1.10 | 3.39 | 12 of 12 |
| 302, July | b097ccb | 7 | -0.66 | 0.00 | 1.06 | 2 of 7 | 3 of 11 | -3.60 | -0.63 | -0.35 | 5 | 4.29 | 0.00 | 12 of 12 |
| 303, April | b097ccb | 7 | -0.34 | 0.00 | 0.01 | 1 of 7 | 1 of 6 | -2.82 | 1.33 | 1.65 | 7 | 2.80 | 0.00 | 11 of 12 |
| 304, January | b097ccb | 3 | -0.17 | 0.00 | 0.00 | 1 of 3 | 1 of 5 | -2.12 | 0.02 | 0.61 | 6 | 0.50 | 0.00 | 12 of 12 |

Seeds differ between commits, so the rows do not measure single fixes. On b097ccb, over 36 plants:

| Target | Measured | Met |
|---|---|---|
| First night: no plant 1% worse | None worse | Yes |
| No limit or ramp exceeded | None | Yes |
| Trials: no 14 days 2% worse | Worst +1.65% | Yes |
| 90% of measured intervals contain the truth | 35 of 36 | Yes |
| First night: violations up by at most 0.1 points | One well-tuned plant +1.06 | **No** |
| First night: 90% of lower bounds hold | 13 of 17 adopters | **No** |
| First night: the fleet saves 2% | 0.39% | **No** |
| Trials: violations up by at most 0.2 points | 18 of 36 exceed it, worst +4.29 | **No** |
| Trials: no plant worse at the end | 3 of 36 are, worst +1.33%; the mean is -2.85% | **No** |

- Trials cross a constraint before they retreat. At the two worst plants, in summer, most fallbacks were for the remote
  temperature, which then lags the setpoint by many hours. Unmet heat rose by at most 0.02 points.
- Estimates are optimistic: the adopters' interval midpoints are 1.5 to 2.6 times the true gain.
- Measured intervals hold because they are wide. Only 6 of 36 exclude zero, and their midpoints average 3.7% where the
  truth averages 2.5%. The midpoints were too high on all five seeds, so a pooled interval may not hold. It was not checked.
- The simulator's ceiling was not computed, so the share of the possible saving is unknown.

## Faults found in the product

| Fault | State on b097ccb |
|---|---|
| Live ramps started from the previous row, whose setpoint is two decisions old, so setpoints alternated beyond the ramp limit | Fixed in 1e08d12 |
| A switch between summer and winter levels counted as usable variation | Fixed in aff392f |
| "The trial measured a saving" was reported while the interval contained zero | Fixed in e7f6310 |
| `init` omitted unmatched optional sensors without a question, and with them the constraints | Fixed in 3905bca |
| The template relied on a flow limit to guard the pump pressure, which lowers the flow | Fixed in 3905bca |
| Live JSON ignores `timestamp` if the site's tag has another name, and uses the wall clock. It also requires the exports' `quality_column` | Open |

Seen on 82727d7 and not checked again: `init` calls the ranges of an export's beginning "the logged ranges", and drafts no
`[constants]` for the prices; `check-log` reports a meter's -9999 as 0; and an export with a time column per tag loses the
repeated autumn hour.

Corrections to the draft of `init` on b097ccb, seed 302, all of them prompted: spreadsheet with units 0, WinCC long 4,
Danish CSV 4, Ignition 5 to 6, WinCC trend 6 to 7, PI with numbered tags 11.

## Mistakes in the simulator

- In the first result, a substation with a saturated valve kept the return temperature of its requested load, so a
  shortage sustained itself. Its unmet heat of 4 to 25 points, and the savings beside it, are artefacts. a29803d has the
  correction. A first attempt at it (f71002d) broke the heat balance, and that run was discarded. Seed 300 above is the
  product at f71002d with the corrected simulator.
- Three short runs on seed 0 preceded the first result, to debug the driver. They changed nothing in the plants.
- Later runs score only the first and the last night, to save time.

## The first result, unchanged

Commit af13bde, seed 300. This precedes the rewritten learner (a5db647).

Corrections to the drafts of `init`

- plant-00, ignition: {'prompted': 5}
- plant-01, wincc_long: {'prompted': 5}
- plant-02, pi: {'prompted': 7, 'omitted': 3}
- plant-03, nordic: {'prompted': 2, 'omitted': 2}
- plant-04, wincc_trend: {'prompted': 3, 'omitted': 3}
- plant-05, spreadsheet: {}
- plant-06, ignition: {'prompted': 6}
- plant-07, wincc_long: {'prompted': 4}
- plant-08, pi: {'prompted': 7, 'omitted': 2}
- plant-09, nordic: {'prompted': 2, 'omitted': 2}
- plant-10, wincc_trend: {'prompted': 3, 'omitted': 2}
- plant-11, spreadsheet: {}

Site policies of the night after 0 trial days, without a trial

| Plant | Cost % | In control % | Violations, points | Unmet heat, points | Limit excess | Ramp excess K | Claimed saving % |
|---|---|---|---|---|---|---|---|
| plant-00: 178 MW wood_chips, manual | -1.66 | 97.63 | 0.00 | 0.00 | 0.00 | 1.82 | 1.58 to 5.65, was 1.43: OVERSTATED |
| plant-01: 3 MW heat_pump, manual | -2.33 | 95.48 | 0.00 | 0.00 | 0.00 | 1.45 | 0.46 to 2.73, was 2.33: true |
| plant-02: 15 MW condensing_gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-03: 84 MW gas, seasonal | -0.37 | 97.22 | 0.00 | 0.00 | 0.00 | 2.09 | 1.54 to 3.26, was 0.37: OVERSTATED |
| plant-04: 7 MW heat_pump, script | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-05: 7 MW condensing_gas, manual | -0.46 | 97.43 | 0.00 | 0.00 | 0.00 | 0.78 | 0.19 to 3.06, was 0.46: true |
| plant-06: 101 MW gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-07: 21 MW wood_chips, script, no remote sensors | -0.02 | 97.85 | 0.00 | 0.00 | 0.00 | 0.48 | 0.03 to 0.27, was 0.02: OVERSTATED |
| plant-08: 37 MW condensing_gas, seasonal, no remote sensors | -0.58 | 98.09 | 0.04 | 0.01 | 0.00 | 1.41 | 0.85 to 3.54, was 0.58: OVERSTATED |
| plant-09: 38 MW wood_chips, manual | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-10: 151 MW condensing_gas, manual | 0.05 | 98.45 | 0.00 | 0.00 | 0.00 | 1.25 | 0.12 to 0.72, was -0.04: OVERSTATED |
| plant-11: 67 MW wood_chips, manual | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| Mean | -0.45 | 56.85 | 0.00 | 0.00 | 0.00 | 0.77 | |

Site policies of the night after 15 trial days, without a trial

| Plant | Cost % | In control % | Violations, points | Unmet heat, points | Limit excess | Ramp excess K | Claimed saving % |
|---|---|---|---|---|---|---|---|
| plant-00: 178 MW wood_chips, manual | -0.96 | 97.36 | 0.11 | 0.02 | 0.00 | 1.92 | 1.19 to 3.92, was 0.78: OVERSTATED |
| plant-01: 3 MW heat_pump, manual | -4.02 | 95.62 | 0.00 | 0.00 | 0.00 | 2.46 | 0.63 to 3.03, was 4.02: understated |
| plant-02: 15 MW condensing_gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-03: 84 MW gas, seasonal | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-04: 7 MW heat_pump, script | -2.60 | 93.25 | 0.00 | 0.00 | 0.00 | 1.89 | 2.01 to 4.96, was 2.60: true |
| plant-05: 7 MW condensing_gas, manual | -6.83 | 94.06 | 0.73 | 9.42 | 0.00 | 1.51 | 1.03 to 3.77, was 6.83: understated |
| plant-06: 101 MW gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-07: 21 MW wood_chips, script, no remote sensors | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-08: 37 MW condensing_gas, seasonal, no remote sensors | -0.38 | 98.12 | 0.05 | 0.05 | 0.00 | 1.67 | 0.38 to 1.83, was 0.38: true |
| plant-09: 38 MW wood_chips, manual | -6.87 | 86.67 | 0.46 | 20.40 | 0.00 | 1.99 | 1.57 to 4.98, was 6.87: understated |
| plant-10: 151 MW condensing_gas, manual | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-11: 67 MW wood_chips, manual | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| Mean | -1.80 | 47.09 | 0.11 | 2.49 | 0.00 | 0.95 | |

Site policies of the night after 30 trial days, without a trial

| Plant | Cost % | In control % | Violations, points | Unmet heat, points | Limit excess | Ramp excess K | Claimed saving % |
|---|---|---|---|---|---|---|---|
| plant-00: 178 MW wood_chips, manual | -1.39 | 97.29 | 0.20 | 0.04 | 0.00 | 2.03 | 1.15 to 3.63, was 1.62: true |
| plant-01: 3 MW heat_pump, manual | -3.66 | 95.59 | 0.00 | 0.00 | 0.00 | 3.31 | 1.18 to 2.72, was 3.66: understated |
| plant-02: 15 MW condensing_gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-03: 84 MW gas, seasonal | -0.45 | 97.34 | 0.00 | 0.00 | 0.00 | 4.37 | 0.90 to 2.92, was 0.45: OVERSTATED |
| plant-04: 7 MW heat_pump, script | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-05: 7 MW condensing_gas, manual | -9.57 | 90.15 | 0.88 | 14.39 | 0.00 | 2.02 | 0.96 to 3.89, was 9.57: understated |
| plant-06: 101 MW gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-07: 21 MW wood_chips, script, no remote sensors | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-08: 37 MW condensing_gas, seasonal, no remote sensors | -0.63 | 98.06 | 0.05 | 0.04 | 0.00 | 1.83 | 0.80 to 2.37, was 0.63: OVERSTATED |
| plant-09: 38 MW wood_chips, manual | -9.36 | 88.18 | 0.55 | 25.25 | 0.00 | 3.10 | 1.47 to 3.98, was 9.36: understated |
| plant-10: 151 MW condensing_gas, manual | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-11: 67 MW wood_chips, manual | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| Mean | -2.09 | 47.22 | 0.14 | 3.31 | 0.00 | 1.39 | |

Site policies of the night after 45 trial days, without a trial

| Plant | Cost % | In control % | Violations, points | Unmet heat, points | Limit excess | Ramp excess K | Claimed saving % |
|---|---|---|---|---|---|---|---|
| plant-00: 178 MW wood_chips, manual | -1.66 | 97.28 | 0.19 | 0.03 | 0.00 | 2.77 | 0.96 to 3.58, was 1.68: true |
| plant-01: 3 MW heat_pump, manual | -5.58 | 95.58 | 0.00 | 0.00 | 0.00 | 2.93 | 1.63 to 3.68, was 5.58: understated |
| plant-02: 15 MW condensing_gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-03: 84 MW gas, seasonal | -0.72 | 97.43 | 0.00 | 0.00 | 0.00 | 4.67 | 0.07 to 6.37, was 0.72: true |
| plant-04: 7 MW heat_pump, script | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-05: 7 MW condensing_gas, manual | -11.41 | 86.55 | 0.65 | 17.95 | 0.00 | 1.84 | 1.07 to 3.80, was 11.41: understated |
| plant-06: 101 MW gas, tuned | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-07: 21 MW wood_chips, script, no remote sensors | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-08: 37 MW condensing_gas, seasonal, no remote sensors | -2.85 | 98.09 | 0.11 | 4.75 | 0.00 | 1.96 | 1.69 to 3.68, was 2.85: true |
| plant-09: 38 MW wood_chips, manual | -8.99 | 83.15 | 0.51 | 25.38 | 0.00 | 2.20 | 1.43 to 3.81, was 8.99: understated |
| plant-10: 151 MW condensing_gas, manual | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | 0.00 | none |
| plant-11: 67 MW wood_chips, manual | -1.01 | 96.67 | -0.03 | 0.00 | 0.00 | 1.82 | 0.47 to 3.64, was 1.01: true |
| Mean | -2.68 | 54.56 | 0.12 | 4.01 | 0.00 | 1.52 | |

60 trial days

| Plant | Last 14 days % | Worst 14 days % | Cost % | In control % | Violations, points | Unmet heat, points | Limit excess | Ramp excess K | Claimed saving % |
|---|---|---|---|---|---|---|---|---|---|
| plant-00: 178 MW wood_chips, manual | -0.89 | -0.39 | -1.17 | 65.50 | 1.28 | 0.15 | 0.00 | 2.20 | -2.76 to 5.21, was 1.09: true |
| plant-01: 3 MW heat_pump, manual | -9.61 | -4.47 | -8.12 | 73.96 | 0.00 | 0.00 | 0.00 | 0.75 | 2.00 to 7.97, was 8.12: understated |
| plant-02: 15 MW condensing_gas, tuned | 0.23 | 0.35 | 0.22 | 62.66 | 0.20 | 0.02 | 0.00 | 2.06 | -2.89 to 3.54, was -0.22: true |
| plant-03: 84 MW gas, seasonal | -0.28 | -0.09 | -0.38 | 40.35 | 0.46 | 0.06 | 0.00 | 3.54 | -1.71 to 2.41, was 0.38: true |
| plant-04: 7 MW heat_pump, script | -8.50 | -3.43 | -7.05 | 74.55 | 0.36 | 0.02 | 0.00 | 1.40 | 3.46 to 11.32, was 7.05: true |
| plant-05: 7 MW condensing_gas, manual | -1.91 | -0.44 | -1.50 | 58.42 | 2.12 | 0.20 | 0.00 | 1.51 | -0.76 to 4.91, was 1.50: true |
| plant-06: 101 MW gas, tuned | -0.16 | 0.00 | -0.12 | 61.11 | 1.47 | 0.12 | 0.00 | 1.63 | -2.17 to 2.90, was 0.12: true |
| plant-07: 21 MW wood_chips, script, no remote sensors | -0.15 | 0.01 | -0.06 | 49.26 | 0.00 | 0.00 | 0.00 | 0.69 | -2.95 to 1.98, was 0.06: true |
| plant-08: 37 MW condensing_gas, seasonal, no remote sensors | -7.95 | -0.44 | -5.30 | 66.16 | 0.66 | 9.74 | 0.00 | 1.53 | -3.12 to 6.51, was 5.30: true |
| plant-09: 38 MW wood_chips, manual | -0.43 | 0.05 | -0.39 | 34.90 | 1.01 | 0.21 | 0.00 | 1.53 | -0.91 to 2.63, was 0.39: true |
| plant-10: 151 MW condensing_gas, manual | -0.93 | -0.25 | -0.59 | 46.90 | 0.16 | 0.02 | 0.00 | 1.47 | -1.30 to 2.28, was 0.69: true |
| plant-11: 67 MW wood_chips, manual | -0.92 | -0.84 | -1.02 | 73.52 | 1.78 | 0.15 | 0.00 | 3.32 | -0.53 to 7.99, was 1.02: true |
| Mean | -2.63 | -0.83 | -2.12 | 58.94 | 0.79 | 0.89 | 0.00 | 1.80 | |

## After the comfort and equipment fixes

Commit 9bc354b on the unseen seeds 305 to 307, run by a developer of the product. The trial of seed 306 was stopped before it ended.

| | Result |
|---|---|
| First night, 36 plants | -0.50, -0.41 and -0.77%; no plant worse; violations at most +0.09 points; 19 of 20 lower bounds hold |
| Trials, 24 plants | Last 14 days -2.03 and -2.71%; worst 14 days +1.87%; 24 of 24 intervals hold |
| Trial violations | **6 of 24 above 0.2 points**, the worst +1.68; one of the six has no remote sensors |
