# A stop between two rows counts as a violation (a limit)

Case: `stop-between-rows-counts-as-violation`. **Found by** a tester of the fix for [live-on-change-violation-ignored](bug-live-on-change-violation-ignored.md).

In a long feed, a constraint's sensor is held and the tag of `running` is periodic. Two histories send the same lines: `load` 900 and running at 0 s, `load` 0 at 100 s, stopped at 300 s.

1. The plant stops normally at 100 s, and its load falls with it.
2. Advice closes a valve at 100 s. The running plant violates its minimum load, and trips at 250 s.

No program can tell them apart, and a policy could repeat the second. So both count as a violation. A feed that holds the tags of `running` too shows the difference, as [the manual](../../../../docs/advice.md) says.

**Attempts.** Three rules dropped the sample if the next row shows a stopped plant. Each was removed.

| The sample is dropped | Result |
|---|---|
| Always | Hides every trip between two rows |
| If the stopped row has the same reading | Hides a trip after which the sensor sends no change, and fails `a_trip_between_two_rows_is_a_violation_although_running_is_not_held` |
| If it reads exactly 0 | Passes that test too. But it hides a trip after a valve has closed, and still counts a stop whose flow runs down or idles above 0 |

**Test.** `a_trip_between_two_rows_is_a_violation_although_running_is_not_held` has these lines.
