# The first baseline block of a plant without a trial got no handover

Case: `first-baseline-block-skips-handover`. **Found by** a tester of the fixes to the accounts and savings. Both offsets ended in one step of a demand peak, and the unmet demand cost 5.1 hours of the mean cost.

**Cause.** The handover needed a recorded block, but the schedule can start within a baseline block. An overdue measurement of the level had no handover either.

**Fix.** The handover also anticipates the end of the opening blocks, and precedes an overdue measurement. See [the decision](../../../decisions/supervisor/handover.md).

**Test.** `a_handover_precedes_the_first_baseline_block_without_a_trial`.
