# `savings` reported 0% violations if each violation tripped the plant (savings-omits-violation-before-trip)

Found by a tester of the plant's side.

**Symptom.** 46 violations, 1.13% of the policy's blocks, were each followed by a stopped step. `savings` reported 0%.

**Cause.** The rates counted only the first rows of transitions, and steps beyond the task's range. A row before a stop, a gap or a
missing reading starts no transition.

**Fix.** `Log::omitted_steps` holds each such row of the running plant with a known constraint. `savings`, the plant's page and the
heartbeat count them. The case now gives 1.14%.

**Test.** `violation_before_a_trip_or_a_gap_is_counted`.

**Cost.** The log keeps one small entry per dropped row.
