# A live feed held a value whose update was unreadable

Case: `live-feed-holds-value-after-damaged-line`. **Found by** a tester of the plant's tools.

**Symptom.** The line that raised a setpoint from 80 to 92 was truncated, and all 40 later rows were advised 79.

**Cause.** A stream had no `LostUpdateTracker`.

**Fix.** It now has import's. A refused line and unreadable JSON also end the holds that they may update. See [the decision](../../../decisions/import/faults-in-live-feeds.md).

**Test.** `gaps_and_damaged_lines_end_the_same_holds_as_in_a_replay` and `a_refused_line_or_a_truncated_json_line_ends_the_hold_of_its_tag`.

**Cost.** A line that is cut before its tag ends every hold until the next reading.
