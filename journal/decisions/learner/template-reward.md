# The district heating template's reward

## Problem

The reward was the negated bill for fuel and pumping. The bill also falls when customers get less heat, or while the pipes
cool down. A plant without remote sensors left 23% of its heat undelivered in a trial, and `savings` reported a gain.

## Decision

The reward is the negated avoidable cost. The heat sent out is credited with the fuel that it usually takes, and the pipes'
loss is charged from their temperature. The reference is the plant's usual efficiency, not a best case: any margin between
the two would pay for undelivered heat in proportion.

Measured on `benchmarks/independent`, `draw_fleet(11, 6)` over 365 days, with the simulator's nominal pipe loss and the
constants from `check-log --write-constants`. Cells are percent of the bill in the same period, from one run each.

| Source | Avoidable cost | Supply +2 K: bill | reward | Demand -23% in the costliest 14 days: bill | one efficiency | with `fuel_slope` | of which pumping |
|---|---|---|---|---|---|---|---|
| Condensing gas, 98 MW | 16.8 | 0.53 | 0.52 | -20.6 | -0.4 | -0.4 | -0.3 |
| Wood chips, 5 MW | 13.7 | 0.46 | 0.47 | -21.6 | -0.7 | -0.7 | -0.5 |
| Wood chips, 24 MW | 11.9 | 0.25 | 0.26 | -22.6 | -1.7 | -1.5 | -0.5 |
| Heat pump, 12 MW | 17.6 | 2.04 | 2.10 | -22.3 | -2.9 | -1.7 | -0.7 |
| Gas, 7 MW | 21.5 | 0.42 | 0.46 | -20.6 | -0.2 | -0.3 | -0.3 |
| Condensing gas, 12 MW | 19.2 | 0.42 | 0.46 | -21.5 | -1.3 | -1.2 | -0.3 |

The reward keeps a setpoint's true effect within 10%. The credit alone removes 87 to 99% of the payment for less heat, and
the slope over the outdoor temperature matters only at the heat pump. What remains is less pumping and a colder return.
Lower temperatures and pressures also still pay beyond the point where customers suffer, so the constraints stay necessary.

## Options that were not built

- **Asking for the loss share.** It needs the annual heat output, which a log of one season does not give. Utilities compute
  the share from heat sent out minus heat sold, so `init` asks for that difference.
- **Rolling means as the reference.** A lasting change of efficiency would vanish from the reward, and every gap would cost
  a window of rows.
- **Estimating the constants on every import.** Live rows have no log, and the reward would shift under the supervisor's
  loss budget each night. They are written to the config once, and import compares the efficiency with the log.

## Wrong guesses

- I expected one efficiency for the year to bring a heat pump's avoidable cost near 0 in mild weather. Its cheapest 14 days
  had 0.77 of the mean, and 0.89 with the slope.
- The first version refused an efficiency that was 25% off. One summer month of an air-source heat pump can be that far from
  its year, and `savings` imports single months, so the limit is now a factor of 1.6.

The pump model for plants without a pump meter is tested only against a value computed by hand.

## Can starving still pay?

`python -m benchmarks.year.starvation --seed 4` lowers one setpoint in 20 steps, in cold and in mild days. The reward alone has its optimum at up to 39% unmet heat,
and is up to 28% of the avoidable cost better there, since colder pipes truly lose less. **Within the constraints that a plant measures, no optimum
adds unmet heat**: 0 of 40 cases, and 0 of 16 at the plants without remote sensors on seeds 1, 2, 3 and 5.

I left the reward unchanged. No column shows the demand, so any charge for a shortfall is a guess:

- A margin on the heat sold adds the demand's noise, under which nothing was learnable.
- A price on a low remote pressure repeats a constraint, helps only plants that have the sensor, and would make `savings` report more than money.

So the constraints are necessary, and a plant without remote sensors must state its true `network_flow`.
