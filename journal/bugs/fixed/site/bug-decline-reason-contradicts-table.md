# The reason for declining contradicted the table of violations

**Symptom.** A plant's page said "recently been violated more often than before", beside 0.39% earlier and 0% in the last 14 days.

**Cause.** The verdict compares periods of 150 horizons, and the table shows 14 days. The reason named no period.

**Fix.** The reason states its period and both rates.

**Rejected.** Deciding on 14 days. That changes which plants adopt, and a fixed number of days suits no task with a much shorter or longer step.

**Test.** `recent_violations_or_another_own_setpoint_end_the_adoption`.
