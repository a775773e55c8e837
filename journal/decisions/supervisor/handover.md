# A ramped setpoint returns first

## Problem

On an independent simulator without constraints, one day lost 46 hours of the mean cost, and the fallback caused 44 of them. Advice had run a cooler supply with more pressure.
The pressure fell in one step, and the supply needed hours. Of 597 baseline blocks there, 61 also began with a loss of over 5 hours.

| Replay of that day after the alarm | Loss |
|---|---|
| As it ran | 44.1 h |
| No fallback | 3.9 h |
| The pressure's offset kept for 2 hours | 6.9 h |
| All offsets faded over 5 hours | 11.7 h |
| Half the offsets beforehand | 10.1 h |

## Decision

The action with the largest expected gain is the one that uses up the plant's margin. If it has a ramp, it returns first, and each opposite offset stays for the ramp's duration plus half the settling time
(`supervisor/handover.rs`). The constraints' limits still apply. Before a baseline block, the handover takes the end of the policy's block, so the baseline stays pure.

## What failed

- **A prototype kept any unramped offset that opposed a ramped one.** With a hotter supply and a slower pump, it would keep the slow pump while the supply cools. Hence the condition on the gain.
- **Half the settling time, with advice resuming after the fallback's 12 steps,** left 11 hours of unmet demand in `tests/plant/handover.rs`. The ramp alone took over two hours, and the shrunken trust region cuts the kept offset at once.
  With the longer duration and a handover that runs to its end, it is under 1 hour. The two changes were not measured separately.
- **Bounding the handover by the hourly loss** let a kept offset that costs 20 times the mean lose 15 hours, because that average clamps each step. The bound now uses the unclamped sum.

## Limits

A delay without a declared ramp gets no handover. Opposite signs stand for compensation, which holds if all actions add capacity in the same direction.
The effect on a year's saving was not measured.
