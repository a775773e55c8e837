# `shared_columns` also shared another column with a similar name (shared-column-matches-other-tag)

Found by a tester of the plant's side.

**Symptom.** With only `TT1_11` shared, a task that observed `TT11_1` imported that column.

**Cause.** The list accepted a name that differs in case or separators, and the reader then preferred the task's exact name.

**Fix.** Such a name is shared only if its numbers are the same, as for the spellings of a long layout's tag. If a header has the
shared spelling as another column, the task's column is not read.

**Test.** `a_shared_column_does_not_share_another_with_a_similar_name`.

**Cost.** `TT1_11` in the list no longer allows `TT111`.

**Remainder.** A second tester still read `TT_AB` with `TTA_B` shared, if the header had `TTA_B [bar]` or lacked that column. The shared column
is now also recognized with a unit. A column or a long layout's tag is not read if it and the shared name each separate letters that the other joins.
`TTAB` alone still counts as a spelling of `TTA_B`, like `PumpSpeed` of `pump_speed`.
The test is `a_similar_name_is_not_shared_if_the_shared_column_is_absent_or_has_a_unit`.
