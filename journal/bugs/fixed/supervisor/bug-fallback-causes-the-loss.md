# The fallback caused a loss that advice would not have had

Case: `fallback-causes-the-loss`. **Found by** a tester of a year on an independent simulator. At a demand peak, the pump slowed in one step while the network was still cool, which lost 12 hours of the mean cost.

**Cause.** All offsets ended in the same step, although a ramped setpoint's offset outlasts the advice. Baseline blocks began in the same way.

**Fix.** The ramped setpoint returns first, and the offsets that may compensate it stay until it has taken effect. [The decision](../../../decisions/supervisor/handover.md) has the alternatives.

**Cost.** At such a plant, the last 2.5 to 5 hours before each baseline block save less, and a loss that the kept offset causes continues for up to the fortnight's capacity.

**Test.** `crates/supervisor/tests/plant/handover.rs`.
