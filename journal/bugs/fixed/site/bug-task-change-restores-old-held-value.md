# A task change restored an old held value

Case: `task-change-restores-old-held-value`. **Found by** a tester of the plant's tools.

**Symptom.** 100 days after an on-change flag had stopped the plant, a task change set it to 1 again, and 100 of 289 rows got setpoints.

**Cause.** Old lines were kept by their text without digits, so numbered tags replaced each other. So did wide rows with other blank cells.

**Fix.** The reader states each line's series, tag, lost values and preceding gap, and the history keeps the last line of each kind, with every header. See [the decision](../../../decisions/import/faults-in-live-feeds.md).

**Test.** `the_next_reader_has_the_held_value_of_the_previous_one` and `an_old_line_keeps_its_header`.

**Cost.** About 150 more bytes of memory for each retained line.
