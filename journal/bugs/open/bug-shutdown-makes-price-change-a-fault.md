# After a shutdown, a price change is flagged as a meter's step

**Known issue (wrong rows or no advice).** If a price changed before the other plants' logs began, and a plant was shut down for a long time since, that plant can be flagged as `step_change`, and adopts no policy.

Case: `shutdown-makes-price-change-a-fault`. **Found by** a tester of the fixes. 0.4.0 has it too.

**Cause.** `RewardHistory::can_show_step` counts a step's age in transitions, so a gap makes it seem recent.

**Why it is open.** A build that compared dates passed this case, but [an uploaded date can name a row that a task selects](../fixed/learner/bug-recent-meter-step-not-flagged.md). An age in whole days is untried.

**Test.** `test_price_change_before_a_shutdown_flags_no_site` is expected to fail.
