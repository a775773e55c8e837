# Measuring the check for frozen sensors

## Problem

The check was patched three times, and each patch fixed one kind of sensor and broke another. No test showed both kinds of error side by side.

## Method

`crates/supervisor/src/sensors/table_tests.rs` simulates 61 kinds of constraint sensor: resolutions, update intervals, rests, saturation, equipment that is off, and past
faults. Each goes through import, the row reader and the monitor, with restarts, once without a fault and once with each of four faults. `max_errors.txt` holds the
counts that CI allows. The rule for a change was that no count may rise. Seeds 0 to 19 were for tuning.

The figures are means over seeds 100 to 129: the steps of 4,032 that are declined without a fault / the steps of 1,440 that are accepted while the sensor is frozen /
frozen at 0 / stuck with noise. A freeze at a resting value is never detected, which raises the second mean of a boiler. Release 0.2.0 got the same readings
through `advise --live`, without a trial or restarts.

| Sensor | 0.2.0 | Before | Slow updates | Also resting values | Also live resolution |
|---|---|---|---|---|---|
| fine | 0 / 116 / never / never | 0 / 9 / 10 / 159 | same | same | same |
| every 3 steps | 0 / 161 / never / never | 0 / 50 / 52 / never | 0 / 50 / 52 / 724 | same | same |
| every 24 steps | 0 / never / never / never | 0 / never / never / never | 0 / 477 / 490 / never | same | same |
| peak boiler | 0 / 847 / never / never | 0 / 868 / never / never | same | same | same |
| standby | 1050 / 44 / never / never | 1726 / 25 / 44 / never | same | 0 / 835 / 44 / never | same |
| signed tank power | 0 / 847 / never / never | 1744 / 21 / 22 / never | same | 0 / 835 / never / never | same |
| signed peak boiler | 0 / 847 / never / never | 1094 / 584 / 928 / never | same | 0 / 868 / never / never | same |
| boiler off from spring in the log | 0 / 116 / never / never | 1101 / 71 / 670 / never | same | 0 / 71 / never / never | same |
| boiler never off in the log | 0 / 116 / never / never | 2025 / 9 / 10 / 159 | same | same | same |
| tank level, long rests | 1331 / 86 / never / never | 1789 / 20 / 42 / never | same | same | same |
| live 0.5 K | 21 / 1300 / never / 1353 | 173 / 73 / 94 / 412 | same | same | 34 / 296 / 315 / 640 |
| live 1 K | 14 / never / never / never | 848 / 47 / 108 / 107 | same | same | 89 / 510 / 593 / 562 |
| 1 K | 14 / never / never / never | 0 / never / never / never | same | same | same |

## Options

The invariant: a reading is a fault only once it has stayed equal, or within its noise, for much longer than the log shows for the working sensor.

- **Slow updates (kept).** A slowly logged sensor is judged on its updates, as a slow live feed already was, and periodic updates may have any interval. 14 of the 305 counts
  fall and none rises. Counting the hours instead of the updates declined 1,594 steps of calm weeks with hourly updates, since the estimated noise includes the signal.
  Counting updates left 3 such steps, and tripling the limit none.
- **Resting values (kept, as an exception to the rule).** Any value with ten long runs rests, as does 0 after one, and 0 is exempt for every signed sensor but temperatures and disturbances. Five
  working sensors go from 1,094 to 3,902 declined steps to none. But a freeze at exactly the resting value then passes, as in 0.2.0. No check on one sensor's
  readings avoids that: the faulty feed equals the working one.
- **Live resolution (not kept).** The limit is twice the longest run of the log rounded to the smallest live change. It removes 80% to 94% of the wrong declines, but a
  freeze at 1 K takes 42 hours to detect instead of 4. Any limit that spares the working runs must be longer than they are.
- **Leaving the rests out of the limit (not kept).** A slowly updated boiler that froze at its maximum was detected after 118 steps instead of 860, and a saturated sensor after 22 instead of 421
  (tuning seeds). But a boiler with a minimum load lost 3 steps.
- **Weighting each live update by its interval (not kept).** It ended the wrong declines of a slow, dithered feed (62 steps), but added as many to an hourly one (tuning seeds).
- **Predicting the reading from the others (not built).** It needs a model with lags for each constraint, and a second rule for those that it predicts badly.

No simpler check was found. The table shows no rule that is better for working sensors without being worse for some fault, so what remains is a choice between the two.
