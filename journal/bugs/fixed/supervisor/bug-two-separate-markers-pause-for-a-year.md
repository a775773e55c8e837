# Two markers over an hour apart exhausted the year's budget

Case: `two-separate-markers-pause-for-a-year`. **Found by** a tester of the fixes to the accounts and savings. Rewards of -9999, 70 minutes apart, paused advice for the remaining 35 days of the run.

**Cause.** A repetition was recognized for 12 steps, but steps stay charged for the settling time.

**Fix.** It is recognized for the fallback, a handover and the settling time together. See [the decision](../../../decisions/supervisor/account-inputs.md).

**Test.** `two_markers_within_the_settling_time_cause_no_long_pause`.
