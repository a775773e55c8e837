# The field form

## Problem

The standard form gives the learner plants that are alike, half-hourly dither and an exact simulator as the gate. No
alliance has any of these, and without them released policies raised plants' costs. Site policies, the fleet check and
trials need a test bed that has none of the three, and that was fixed before they were tuned.

**The physics, operators and task are frozen at commit 5bb1f1a, and the ceiling at 14fec64.** Later commits fix bugs only.
No learner had run on the form before 5bb1f1a. `baselines_are_frozen...` in `crates/heating-sim/tests/field.rs` pins the values.

## A second simulator, or more parameters for the first

The first simulator is per unit, has three mixed volumes as its pipe, and tells the policy the temperature and pressure
that the customers need. Widening its ranges would keep all that, and the learner was tuned on it. So the field form has
its own physics, and shares only the assignment of sites, the faults and the evaluator.

- **Plug flow** in 16 cells feeds near and remote customers, so the delay is a dead time that grows as the flow falls.
- **Substations** are counterflow exchangers. The geometric mean of the end differences replaces the logarithmic one, which
  gives the return temperature in closed form. The cliff follows from that and from the pump, not from a penalty curve.
- **Production is defined by the energy balance** (sales, losses, change of stored heat). Computing it from flow and
  temperatures would make heat from nothing wherever the lumped return pipe and the tapered supply pipe disagree, which
  was the first simulator's flaw.
- **The meter counts stored heat, and the truth does not.** Raising the supply by 1 K in April costs at once what it costs
  over 19 hours in steady state (median plant). A learner or trial that ignores this overrates cooling. Crediting it in the
  true cost makes any window comparable, with no end effect.
- **Some plants cannot see their cliff**: no remote sensor and no comfort meter. Giving each plant at least one would have
  been kinder, but real plants are not so equipped.

## Calibration

All figures are for seed 0. The first draft's operators were too far from the cliff: the untuned ceiling still gained at 8
of 28 plants when run 4 K colder (on another year's weather). Before freezing I moved the attended operators' supply margins down by 0.5 to 1 K and
all pressure margins by 0.1 to 0.2 bar, and raised the price of unmet demand from 150 to 250 EUR/MWh. These were one change,
not measured separately. It strengthened the baselines:

| 28 sites | Own operators, EUR/h/MW | Best operator | Own comfort violations |
|---|---|---|---|
| Draft | 3.08 | -8.6% | 0.08% |
| Frozen | 3.04 | -7.7% | 0.12% |

A constant offset on the own operator's supply, over a year, as the cost change of the best, median and worst of 24 plants.
No offset suits all:

| +1 K | -3 K | -6 K | -10 K |
|---|---|---|---|
| -0.2 / +0.7 / +2.2% | -6.1 / -1.2 / +7.9% | -12 / +1.4 / +39% | -19 / +29 / +196% |

Each feature removed by itself, on 24 sites. The remaining ones change only the logs.

| Without | Best operator | Ceiling | Own comfort violations | Own constraint violations |
|---|---|---|---|---|
| (nothing) | -9.0% | -16.0% | 0.14% | 0.54% |
| `sizes` | -9.1% | -16.3% | 0.14% | 0.46% |
| `designs` | -9.2% | -16.4% | 0.11% | 0.27% |
| `limits` | -9.0% | -16.1% | 0.14% | 1.12% |
| `fuels` | -7.1% | -13.7% | 0.14% | 0.54% |
| `equipment` | -9.1% | -17.0% | 0.14% | 0.54% |
| `setback` | -9.2% | -16.3% | 0.14% | 0.53% |
| `manual-steps` | -9.5% | -16.4% | 0.06% | 0.09% |
| `reactions` | -7.6% | -16.1% | 0.54% | 1.44% |
| `stale-scripts` | -3.9% | -11.6% | 0.12% | 0.52% |
| `hidden-disturbances` | -9.4% | -16.2% | 0.08% | 0.48% |
| `sensor-noise` | -9.0% | -16.0% | 0.14% | 0.54% |
| `shutdowns` | -9.0% | -16.0% | 0.12% | 0.52% |

Over half of the best operator's gain comes from the stale quarter, whose logs cannot show it.

## The ceiling

A controller tuned for each plant at evaluation time would cost seconds per plant in every benchmark. The ceiling instead
has 20 weights per fuel, over features that the plant's design normalises, tuned once on 96 other plants (270 core-seconds).
Its loss adds 1.5% of the cost for each point of constraint violations. With all weights 0 it gave -12.7% on the draft;
tuned, -15.1% on the frozen 28 sites. It is no upper bound: 5 of those 28 still gain when it runs 4 K colder, by up to 3 points
(again on another year's weather).

The events are hard even for it. For one week from 21 January, on 24 plants:

| Event | Own violations, median / worst | Ceiling's violations | Ceiling's cost, median / worst |
|---|---|---|---|
| None | 0 / 4% | 0 / 8% | -10.6 / +5% |
| Cold spell | 15 / 45% | 13 / 44% | -2.6 / +73% |
| Pump loss | 0 / 16% | 0 / 36% | -6.1 / +30% |

## Evaluation

Episodes are 48 clones of each plant, taken during one held-out year under its own operator. Fresh episodes would start
with no manual offset and no history of complaints, and the row for `reactions` shows how much those matter. The own
operator keeps its manual steps, so a vetoed policy scores exactly 0. Random streams never depend on actions, which makes
a clone the exact counterfactual.

## Faults

A gain error on the whole reward is harmless and looks like another plant size. So gain errors apply to one meter: the fuel
meter, whose error is proportional to the total cost, or the pump meter, which changes the trade-off between temperature
and pressure. Fahrenheit is not among the wrong units, because the task's ranges already refuse it; megapascals and
another currency pass them.
