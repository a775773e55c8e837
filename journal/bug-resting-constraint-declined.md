# A working constraint that stays at 0 is declined as frozen (partly open)

Found by the tester of the sensor fixes. Release 0.2.0 did not have it.

**Symptom.** A peak boiler, whose power is a constraint, was off for a mild week. About 1,700 of 2,016 steps were declined with "peak_capacity is frozen at 0".

**Cause.** The supervisor lacked the row reader's exemptions, so any constant run of twice the log's longest was a fault.

**Fix.** A constraint's profile stores its logged minimum and maximum if the log stays there in at least two runs of over 12 steps. A reading at such a value counts
toward neither the frozen nor the stuck limit.

**Cost.** A sensor that freezes at exactly such a value is not noticed, as in 0.2.0. Equipment that was off in fewer than two logged runs is still declined while it is off.

**Test.** `a_constraint_may_stay_at_a_recurring_extreme_of_its_log`.

**Open (constraint-rests-off-extreme).** The tester of this fix saw a constraint that rests daily between its logged extremes, such as a standby power, lose 1,778
of 4,032 steps. That is new with the fix, which takes each long run for a past fault. It stays, since the earlier bug gave unsafe setpoints. The row reader also declines a signed input
that rests at 0, which 0.2.0 did not. Letting any value with ten long runs rest, and a signed power at 0, ends both. But [a freeze at that value then passes](frozen-sensor-table.md).

**Expected failures.** `a_constraint_may_stay_at_a_recurring_value_between_its_extremes`, `a_signed_input_may_rest_at_zero` and
`equipment_that_was_never_off_in_the_log_may_be_off`.
