# A value came from another tag's column, or from a cut row

**Found by** a tester of release 0.2.0. The tests are in `crates/import/tests/import/misreadings.rs`, unless another file is named.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `long-layout-merges-similar-tags` | Each name was matched alone, so `supply (SP)` also fed `supply` | A name that differs in more than case, separators or a known unit counts only in periods without a better match. Two such names are an error | `similar_tag_...` |
| `repeated-columns-wrong-neighbor` | The side of a repeated time or quality column was guessed by counting all other columns | The task's own columns decide, then those that can be values, then convention. `timestamp.1` is a repeat | `each_value_takes_...` |
| `init-ignores-quality-column` | Eight exact names were known | `DataQuality` and `TAG quality` are found, and import reads the latter | `test_draft_drops_the_readings_of_bad_quality` in `tests/test_init.py` |
| `truncated-row-accepted` | A short row passed if it reached the last used column | It is damaged, unless the last column is often empty | `short_row_...` |
| `non-latin-header-not-recognized` | Any cell without ASCII letters, or with `1:00`, passed for a timestamp | Only ASCII starts a date, and an offset is no time | `header_and_units_...` |

**Limits.** A last line that is cut within its last field and has no line end looks like a clean file's, so no rule can drop only the former. The expected failure was
`a_last_line_that_is_truncated_in_its_last_field_is_not_read`.
A live stream uses a doubtful name until it has seen the exact one.

**Cost.** A log in which a doubtful name precedes the exact one is read twice.

**A setpoint for an absent sensor.** `return (SP)` was still read as `return` if it was the only match, and `init` proposed it, since brackets counted as a unit.
Now brackets that name a setpoint match no sensor, unless a setpoint has the same tag or the sensor's name says setpoint. A site that means it gives the whole name.
Tests: `tag_of_a_setpoint_is_not_read_as_an_absent_sensor`, `test_draft_takes_no_setpoint_for_an_absent_sensor`. `(PV)` still matches a setpoint, because some
exports append it to every tag.

A tester noticed that an optional `room (Set 1)` or `room [SP1]` then became absent without a message. `Set` before a number no longer names a setpoint. `SP1` still does,
and a warning names the column. Test: `optional_column_is_read_as_a_numbered_set_and_reported_as_a_setpoint`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A last field without a line end is cut if it is shorter than all of at least 32 before it, or if `terminates_lines` is set, which a shorter file needs. `a_last_line_that_is_truncated_in_its_last_field_is_not_read` passes.
