# Advice: what the fleet has seen, and where a ramp starts

## Coverage

`advise` must decline unfamiliar states and answer 95% of held-out ones. The summary leaves each site, so it must be
small and contain no logged value.

| Option | Outcome |
|---|---|
| The task's min and max | Not enough: they are validity limits, and a load of 1.9 is valid although no plant has seen it |
| Each site's min and max | Rejected unmeasured: they are logged values, and one spike widens them |
| Trim the widest sites | Rejected unmeasured: a plant with the fleet's extreme constant parameter would never get advice |
| Union of the sites' 0.1% and 99.9% quantiles, rounded outwards, plus 5% | Chosen. 99.5% of 132,878 states from 12 other plants are answered, and 95.8% at the worst plant |

This remains for the shared policy. A site policy tests states against its own plant's log, and also catches new
combinations of familiar values.

## Ramps

A ramp that starts from the previous advice drifts away from the plant whenever the operator does not follow it, and then
recommends a jump. It starts from the logged setpoint instead, and without one the row is declined. A live row
shows the setpoint in force, so the ramp starts from that row. Starting from the row before made odd and even steps two
chains, which exceeded the limit by up to 3.5 K.

## One implementation

Live advice rebuilds the chain of earlier rows for each new row and calls import's evaluator on it. That costs a pass over
the history for every row, which is nothing at one row in five minutes. The tests compare live advice, replay and import
across a gap and the autumn change of the clock.

## The speed of a replay

The scaling benchmark showed `advise` growing from 6.5 to 101 s for ten times the rows, and I looked for a superlinear
step. There was none: a release build took 8.4 s for 3 million rows and 88 s for 30 million. The earlier figures were one
run of the `dev` build on a loaded machine. The real defect was 2.8 µs a row. Each row had its own forward pass, which
allocates a tape and computes a whole panel, and its own CSV writer.

| 3 million rows, on a loaded Zen 5 | Seconds |
|---|---|
| One row at a time, 6 cores available | 8.97, 9.23, 8.94 |
| Batches of 1,024 rows, 1 core (one run) | 4.15 |
| The same on 6 cores | 1.40, 1.76, 1.64 |

The output is byte for byte the same. Most of the rest is the import, which is serial, and the formatting of floats. A live
row still costs about 0.3 ms on that machine, since it passes through the whole reader and rebuilds its chain.
