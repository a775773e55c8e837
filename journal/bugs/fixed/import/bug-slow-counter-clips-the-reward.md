# Beside a slow counter, the reward read a clipped product

Case: `slow-counter-clips-the-reward`. **Found by** a tester of the fixes. The [clipping of averaged products](../site/bug-mean-of-a-product-copies-a-row.md) caused it.

**Symptom.** The cost of half an hour of dumped heat was missing: the lowest reward was -5.39 for -8.95.

**Cause.** The product was clipped in the table, from which the interpolation of counters evaluates the reward again.

**Fix.** A copy of the table is clipped, and its derived observations and actions replace the exact ones once the rewards are final. Clipping later would let observations read interpolated counters.

**Test.** `test_reward_keeps_a_clipped_product_beside_a_slow_counter`.

**Cost.** Import holds the table twice if an averaged product has an outlier.
