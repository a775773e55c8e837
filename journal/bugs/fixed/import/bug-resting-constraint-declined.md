# A working constraint that stays at 0 is declined as frozen

Found by the tester of the sensor fixes. Release 0.2.0 did not have it.

**Symptom.** A peak boiler, whose power is a constraint, was off for a mild week. About 1,700 of 2,016 steps were declined with "peak_capacity is frozen at 0".

**Cause.** The supervisor lacked the row reader's exemptions, so any constant run of twice the log's longest was a fault.

**Fix.** A constraint's profile stores its logged minimum and maximum if the log stays there in at least two runs of over 12 steps. A reading at such a value counts
toward neither the frozen nor the stuck limit.

**Cost.** A sensor that freezes at exactly such a value is not noticed, as in 0.2.0.

**Test.** `a_constraint_may_stay_at_a_recurring_extreme_of_its_log`.

**Second fix (constraint-rests-off-extreme).** The tester of this fix saw a constraint that rests daily between its logged extremes, such as a standby power, lose 1,778
of 4,032 steps, since each long run passed for a past fault. The row reader also declined a signed input that rests at 0. Now any value with ten long runs rests, and so does an
extreme of 0 with one. Import and the row reader exempt 0 for every signed sensor but temperatures, [pressures](bug-signed-sensor-dead-at-zero-kept.md) and disturbances.

**Its cost.** [A freeze at exactly such a value passes](../../../measurements/frozen-sensor-table.md). So does a signed power or flow that fails to 0 and is no constraint, as an unsigned one does.

**Tests.** `a_constraint_may_stay_at_a_recurring_value_between_its_extremes` and `a_signed_input_may_rest_at_zero`.

**What remained.** Equipment that is off is declined if the log never shows that, or only as a jump that import takes for an outage. So is a level that rests at a new value
each time, for most of the day. The expected failure was `equipment_that_was_never_off_in_the_log_may_be_off`.

**Third fix (resting-pressure-declined-live).** Found by a tester of the second fix. A differential pressure with `min = -1` and `unit = "bar"` is exactly 0 on weekends while the
plant runs. Import keeps all 7,999 transitions, but `advise --live` declined 505 of 2,016 steps in each of 13 weeks. Nightly rests of 8 hours lose 25 steps a day for ten days.
With `min = 0` none is declined. It is a regression against 0.2.0, and the cost of [detecting a signed pressure that fails to 0](bug-signed-sensor-dead-at-zero-kept.md).

Import keeps a recurring extreme, but live rows made an exception for 0, and `is_regularly_constant` needs one rest in 1,000 steps, which a weekly rest never reaches. Now an extreme of 0 is
exempt live at the times, within two hours, that the latest long run of zeros covered a week earlier. Exempting every recurring 0 would miss a sensor's second failure.
The tests are `a_signed_pressure_may_be_zero_every_weekend` and `a_signed_pressure_may_be_zero_only_at_the_times_of_the_previous_week`.

**Regression (repeated-zero-failure-accepted).** Found by a tester of the third fix. A pressure was dead at 0 for 8 days, worked for an hour and failed again. The first failure passed for
last week's rest, so 1,858 of 2,304 steps were advised instead of 71. Now a run of over four days is no rest, and a run that is already frozen does not become one when it reaches the
previous week's times. The test is `a_second_failure_of_a_signed_pressure_is_no_weekly_rest`. A failure that starts at the times of a shorter one a week earlier has the readings of a weekly rest,
and is accepted until two hours after those times.

The live reader does not know the site's log, so the first weekend is still declined, as are a holiday, the weekend after one in midweek, and a rest that starts over eight hours earlier than the last. Nightly rests are unchanged.

The expected failures were `a_signed_pressure_may_be_zero_on_the_first_weekend_of_a_feed` and `a_signed_pressure_that_fails_at_the_times_of_an_earlier_failure_is_frozen`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A reading rests only at its contract's `rests_at`, or under `rests_when`, and the weekly rule is gone. A rest that the log never shows must be declared. `a_signed_pressure_may_be_zero_on_the_first_weekend_of_a_feed`, `a_signed_pressure_that_fails_at_the_times_of_an_earlier_failure_is_frozen` and `equipment_that_was_never_off_in_the_log_may_be_off_if_its_contract_says_so` show it.
