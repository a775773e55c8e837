# A working constraint that stays at 0 is declined as frozen

Found by the tester of the sensor fixes. Release 0.2.0 did not have it.

**Symptom.** A peak boiler, whose power is a constraint, was off for a mild week. About 1,700 of 2,016 steps were declined with "peak_capacity is frozen at 0".

**Cause.** The supervisor lacked the row reader's exemptions, so any constant run of twice the log's longest was a fault.

**Fix.** A constraint's profile stores its logged minimum and maximum if the log stays there in at least two runs of over 12 steps. A reading at such a value counts
toward neither the frozen nor the stuck limit.

**Cost.** A sensor that freezes at exactly such a value is not noticed, as in 0.2.0. Equipment that was off in fewer than two logged runs is still declined while it is off.

**Test.** `a_constraint_may_stay_at_a_recurring_extreme_of_its_log`.
