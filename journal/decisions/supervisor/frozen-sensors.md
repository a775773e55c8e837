# When a constant reading is a fault

## Problem

Import, live rows and the trial each had their own rule. None checked a meter that only the reward reads, so a stuck fuel
meter cost one plant 4.1% instead of saving 3.5%. Steady sensors with a resolution of 0.5 or 1 K were declined, and only
the trial knew that an outdoor temperature does not stay at exactly 0.

## Decision

`crates/import/src/sensors/frozen.rs` holds the rules. Import and live rows still scan separately, because import is
vectorized and can drop a run from its start, whereas live rows know only the past.

- **Coarse sensors.** A reading near a rounding boundary alternates, so its rate of change passes for a fine sensor's. The
  mean size of its changes gives the resolution instead. I rejected the smallest change, which one interpolated value
  spoils, and the number of levels seen, which a shutdown inflates.
- **Meters.** No fixed timeout suits both a meter that increases every step and one that does so hourly. The timeout is four
  of the longest recent intervals. The first version left three live rewards without any fuel before the timeout, so a
  meter that has increased on every step now gives no reward from its first repeat.
- **Meters that stick with noise.** Such a meter decreases on half of its steps, so it no longer counted as a meter, and none
  of its resets or faults was dropped. The log then contradicted `usual_efficiency`, and a fault of 56 days left plant 10 of
  `independent`, seed 2, without a policy for 68% of the year. Eight decreases within ten usual increases of one reading are
  now a frozen run, which stays out of the classification. That plant now declines 15.0% of the year, the fault's own rows.
- **Restarts.** Without history, a stuck sensor equals a constant and a failed one an absent one. `SensorHistory` is therefore
  serializable. Guessing from the number of digits would have needed no state, but fails on converted units.

## Results

Six plants of `benchmarks/independent` were logged for a year, once finely and once with 1 K, 0.5 K, 0.1 bar and 1 MWh.
Import dropped no row of either. On the field form and all cases of `benchmarks/tasks`, it keeps as many transitions as 85c7974.

A coarse controlled sensor that is really stuck is not detected here, because only its response to a setpoint can show that.
A meter that stops while the plant runs counts as frozen even if another source supplies the heat, unless a setpoint
switched it off or it does so regularly.
