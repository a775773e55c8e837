# A column that the task does not use refused a log

**Found by** a tester who compared `check-log` with release 0.3.0.

| Unused column | Error | Cause |
|---|---|---|
| `dew point`, `pressure sensor`, `active_source` or `host`, alternating within steps | Readings of two series | The name's last word decided |
| `substituted` with `T` and `F`, in a long layout | A temperature is in F | Any cell that was a unit made a column of units |
| `flow_unit`, after `power` and before `flow` | Power is in m3/h | A column belonged to its left neighbor, whatever its name |

**Fix.** See [sources and units](../../../decisions/import/sources-and-units.md). A letter is questioned only at the file's end, and not if its column has a letter that is no unit,
or is the same for another quantity.

**Tests.** `a_state_of_one_source_is_no_second_series`, `an_unused_measurement_in_whole_numbers_is_no_second_series`, `an_unused_flag_of_t_and_f_is_no_unit` and
`a_column_of_units_on_either_side_is_applied_or_questioned`.
