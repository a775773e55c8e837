# A working constraint that stays at 0 is declined as frozen (partly open)

Found by the tester of the sensor fixes. Release 0.2.0 did not have it.

**Symptom.** A peak boiler, whose power is a constraint, was off for a mild week. About 1,700 of 2,016 steps were declined with "peak_capacity is frozen at 0".

**Cause.** The supervisor lacked the row reader's exemptions, so any constant run of twice the log's longest was a fault.

**Fix.** A constraint's profile stores its logged minimum and maximum if the log stays there in at least two runs of over 12 steps. A reading at such a value counts
toward neither the frozen nor the stuck limit.

**Cost.** A sensor that freezes at exactly such a value is not noticed, as in 0.2.0. Equipment that was off in fewer than two logged runs is still declined while it is off.

**Test.** `a_constraint_may_stay_at_a_recurring_extreme_of_its_log`.

**Open (constraint-rests-off-extreme).** The tester of this fix saw a constraint that rests daily between its logged extremes, such as a standby power, lose 1,778
of 4,032 steps. That is new with the fix, which takes each long run for a past fault. It stays, since the earlier bug gave unsafe setpoints. Letting any value with several
long runs rest has not been tried. The row reader also declined a signed input that rests at 0 for 120 to 324 steps, which 0.2.0 did not; no test shows that.

**Expected failure.** `a_constraint_may_stay_at_a_recurring_value_between_its_extremes`.
