# A stop between two rows counts as a violation (open)

**Known issue (wrong rows or no advice).** In a live long-layout feed with held values, a stop can count as a violation unless the
tags of `running` are held too.

Case: `stop-between-rows-counts-as-violation`. **Found by** a tester of the fix for [live-on-change-violation-ignored](../fixed/supervisor/bug-live-on-change-violation-ignored.md), which caused it.

**How it shows.** In a long feed, a constraint's sensor is held and the tag of `running` is periodic. When the plant stops between two rows, its flow falls
below the minimum. Each such stop starts a fallback, and is charged as a violation.

**Cause.** `find_held_violation` takes the inputs of `running` from the previous row.

**Why it is open.** A trip on low flow can send the same lines, so each fix hides some trips, which a policy could then repeat without a fallback.
Holding the tags of `running` too avoids the bug.

**Attempts.** Three rules dropped the sample if the next row shows a stopped plant. Each passes the test below, and was removed.

| The sample is dropped | Result |
|---|---|
| Always | Hides every trip between two rows |
| If the stopped row has the same reading | Hides a trip after which the sensor sends no change, and fails `a_trip_between_two_rows_is_a_violation_although_running_is_not_held` |
| If it reads exactly 0 | Passes that test too. But it hides a trip after a valve has closed, and still counts a stop whose flow runs down or idles above 0 |

**Test.** `a_stop_between_two_rows_is_no_violation_of_a_held_sensor`, an expected failure.
