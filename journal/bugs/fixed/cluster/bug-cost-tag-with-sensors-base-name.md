# A price was uploaded if its tag differed from a sensor's only by the unit

Case: `cost-leaks-through-sensor-with-same-base-name`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** With `Gas [m3/h]` as a sensor and `Gas [EUR/MWh]` as the price, a later task that observed the price got its mean despite
`share_costs = false`.

**Cause.** The fix of [a sensor named like a cost](../learner/bug-sensor-tag-named-like-cost.md) recorded consent under a name without its unit.

**Fix.** Consent is recorded for the exact tag. A cost is still recognized under any spelling.

**Test.** `test_price_whose_tag_differs_from_a_sensors_only_by_its_unit_stays_a_cost`.

**Cost.** None.
