# Trials after an equipment fault

On the external workload of `benchmarks/trials`, a plant was 55% worse over 14 days after a pump loss, and 22% after a
sensor failure. The limit is 2%. The benchmark measured correctly. None of the three plants with such losses measures the constraint.

## Causes

- **Pump loss.** The loss monitor is fitted again after each block, with a threshold from its residuals' quantiles. The first
  losses raised the threshold from 3% of the median reward to 195% within four blocks, and later to 920%, so almost no
  further loss was detected. My first guess, that a fallback reduces the offsets too little, was not the main cause.
- **Sensor failure.** The outdoor temperature was frozen at 0, a value that the frozen-sensor check exempted.

## Attempts for the pump loss

Worst 14 days in percent, in replays with recorded site policies of days 0 and 20 (rows 1 to 4) or 0, 20 and 40 (the others).
The reference is a minimum of the relative threshold that may grow by 2% per block. The commit "Try several responses to a
rising loss threshold, selected by environment variables" has the alternatives.

| | Seed 300, plant 1 | Seed 304, plant 4 | Seed 304, plant 6 |
|---|---|---|---|
| No change | 55.9 | 20.5 | 19.4 |
| Threshold capped at twice the reference | 1.6 | 10.9 | 6.6 |
| The cap, exponential backoff, and halved offsets after repeated losses | 0.1 | 6.7 | 0.7 |
| Fallback while the threshold exceeds three times the reference | 0.2 | 6.7 | 1.8 |
| **Chosen:** the same, only above 30% of the reward, and with 0.2% growth during the fallback | 0.3 | 0.1 | 0.2 |
| The chosen rule and exponential backoff | 0.3 | 0.1 | 0.2 |

In row 4 the reference grew until the trial resumed, after 20 days. The rule applies only where a constraint is unmeasured
or none is declared. For the sensor, 0 is no longer exempt for a disturbance whose range has both signs. That change alone
took seed 304, plant 4 to +0.15%.

## Results

`external.py` with 12 plants and 12 rounds. The earlier figures are from an earlier build.

| | Worst 14 days | Violation points | Final policy files, mean cost |
|---|---|---|---|
| Pump loss, seed 300 | +54.9% to +0.29% | 4.71 to 0.09 | -2.2% to -1.6% |
| Pump loss, seed 304 | +19.2% to +1.96% | 2.81 to 0.16 | -3.2% to -3.1% |
| Sensor failure, seed 304 | +22.4% to +0.56% | 2.07 to 0.06 | -4.8% to -4.6% |

The constants were chosen on seeds 300 and 304. On seed 301, the fleet's cost over 60 days changes from -4.47% to -4.46%
with no fault and from -3.50% to -3.48% with a pump loss, which harms no plant there by over 2% in either build.
`compare --form field --sites 8 --rounds 6 --trial-days 40` gives -6.3% before and -6.4% after, and worst 14 days of +1.4% and +1.5%.

## Limits

- The plant at +1.96% (+1.84% before) measures its constraint, so the rule does not apply to it.
- A threshold that grows by less than 2% per block is not detected, and a permanent fault becomes the reference after months.
- Import and advice outside a trial still accept a sensor that is frozen at 0.

## Unseen seeds

The alternatives are in 5538715. At 9bc354b, seeds 310 to 314 give the table in docs/trials.md. The fix generalizes only in part. After a pump
loss, the worst 14 days are +7.2% on the external workload and +9.7% on the field form, against a target of 2%. The final policy files of
the external workload are up to 22.5% worse over a year after a pump loss, and 17.5% with logs without variation. Neither is diagnosed.
