# A cost without a reading is charged only as time (open)

**Known issue (harm to a plant).** If advice causes a cost while the meter has no reading, the loss budget misses it. A simulated plant lost up to 23.7% in 14 days
within the allowance for unknown rewards. `savings` then gives no figure; check such gaps against the bills.

**Found by** a [second reader](../../measurements/second-reading-of-import-gate-and-smoother.md#the-supervisor), with 22 unlogged hours at +150%, and with 40 unlogged minutes at +1,200% (14.5%).

**Cause.** A step without a reward spends the allowance by its duration: 24 hours, refilled at 5% of the time. Its cost is unknown, so a harmless gap spends the same.

**Next.** No rule can price one gap. But gaps that occur only under advice differ from those of a poor network, and could spend a smaller allowance.

**Expected failure.** `a_cost_without_a_reading_stays_within_the_fortnight_bound` loses 20.2%, against a target of 8%.
