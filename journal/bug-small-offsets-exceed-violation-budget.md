# A trial's violations can exceed the budget if small offsets cause them (open)

**Found by** the tester of the live feed's fixes, as a variant of `hourly-timer-underspends-violation-budget`. 7b0d684 has it too.

**Symptom.** A test plant violates a constraint from the third consecutive advised step, whatever the offset. In a trial of 21 days with hourly batches of rows, it
violated for 31.7 hours against a budget of 7. The in-process plant violated for 93 hours, and for 26 with one row at a time.

**Cause, by reading.** A violation is charged in proportion to the offset, up to `RESPONSIBLE_OFFSET`, and each violation shrinks the offsets. A batch also delays the fallback.
A full charge would attribute [the own controller's violations](bug-ignored-advice-spends-violation-budget.md) to small offsets. No fix was attempted.

**Expected failure.** `a_trial_whose_rows_arrive_in_hourly_batches_keeps_the_violation_budget`.
