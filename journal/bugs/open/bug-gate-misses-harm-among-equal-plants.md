# The fleet check misses harm at a large minority of equal plants

**Known issue (a worse policy).** If most plants' gains under the fleet check agree within a point or two, a candidate that harms under half of the plants can pass it.
Each site's own test still decides whether it adopts the policy.

**Found by** a [second reader](../../measurements/second-reading-of-import-gate-and-smoother.md). With gains within 1 point, 54 of 120 plants lost 10 to 20 points. The mean loss
was 6.4 points, and the gate saw 1.4. With 45 such plants and 30 false judges who reported the median, it saw 0.2 of 7.2.

**Cause.** A loss that over a quarter of the judges share counts only up to three median absolute deviations of the gains.

**Why it is open.** The fault test's `lie_in_fleet_check` requires that a false minority of over a quarter has no effect where the honest judges agree. Those are the same uploads, so one of the
two demands must go. Only a quarter is promised.

**Expected failure.** `harm_at_over_a_quarter_of_equal_plants_is_a_loss`.
