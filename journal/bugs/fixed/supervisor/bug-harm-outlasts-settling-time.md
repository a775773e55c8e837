# Harm that outlasts the settling time passed as a saving

**Found by** a [second reader](../../../measurements/second-reading-of-import-gate-and-smoother.md), on an independent simulator.

**Symptom.** Fouling with a time constant of two days lost 9.6% in 70 days, and was reported as a saving of 2.0%.

**Cause.** Both estimators compared blocks of ten hours. A baseline block removes a fifth of such a cost, and the rest looks like a higher price.

**Fix.** The loss account [estimates a lasting cost](../../../decisions/supervisor/lasting-cost.md), tests a suspected one with long baseline blocks, and charges a confirmed one. `savings` gives no figure while one is probable.
On 18 new seeds of a plant that loses 10% unchecked, none got a figure, and the mean loss was 2.5%. [Noise still delays that](../../open/bug-noise-hides-lasting-cost.md).

**Cost.** A false suspicion gives the own controller 60 hours at a time. In the year benchmark, plants save 6.35% instead of 6.39%. The opening line of the journal has new optional fields.

**Tests.** `fouling_stays_within_the_budgets`, and `tests/plant/lasting_costs.rs`.
