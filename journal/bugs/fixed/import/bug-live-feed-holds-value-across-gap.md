# A live feed held values across an outage

Case: `live-feed-holds-value-across-gap`. **Found by** a tester of the plant's tools.

**Symptom.** After three hours without lines, advice ramped from a setpoint that was 13 K from the one in force.

**Cause.** Only import applied `max_gap_seconds`.

**Fix.** One `GapRule` ends the holds of import and of a live feed. See [the decision](../../../decisions/import/faults-in-live-feeds.md).

**Test.** `gaps_and_damaged_lines_end_the_same_holds_as_in_a_replay`.

**Cost.** After an outage, rows are declined until each held tag is sent again.
