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

A density model would also catch new combinations of familiar values. It was not built, and the docs say so.

## Ramps

A ramp that starts from the previous advice drifts away from the plant whenever the operator does not follow it, and then
recommends a jump. It starts from the logged setpoint instead, and without one the row is declined.

## One implementation

Live advice rebuilds the chain of earlier rows for each new row and calls import's evaluator on it. That costs a pass over
the history for every row, which is nothing at one row in five minutes. The tests compare live advice, replay and import
across a gap and the autumn change of the clock.
