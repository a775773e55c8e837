# A column that the task does not use refuses a log (partly open)

**Known issue (wrong rows or no advice).** Import refuses a log that 0.3.0 read if an unused column of whole numbers has a name such as `pressure sensor`, or if an unused flag has the value `F`. The error names a key that settles it.

**Found by** a tester who compared `check-log` with release 0.3.0.

| Unused column | Error | Cause |
|---|---|---|
| `dew point` or `pressure sensor`, in rows that are finer than the step | Readings of two series | `is_identity_name` judges by the last word, and two readings that alternate look like two identifiers |
| `active_source` or `host`, alternating within steps | The same | The same. `duplicates = "first"` settles it, but also disables the check |
| `substituted` with `T` and `F`, in a long layout | A temperature is in F | `find_stated_units` accepts a column in which any cell is a unit |
| `flow_unit`, after `power` and before `flow` | Power is in m3/h | `add_unit_candidates` gives a column to its left neighbor, whatever its name |

**Fixed.** A column with a fraction identifies no source (`an_unused_measurement_whose_name_ends_like_an_identifier_is_no_second_series`).
Identifiers such as `1.1` are therefore left to the check of interleaved readings.

**Open.** `an_unused_measurement_in_whole_numbers_is_no_second_series` and `an_unused_flag_of_t_and_f_is_no_unit` are expected failures.
