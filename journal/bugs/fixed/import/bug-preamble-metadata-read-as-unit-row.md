# Metadata above the header became the second column's unit

Case: `preamble-metadata-read-as-unit-row`. **Found by** the tester of fbedf45, which caused it.

**Symptom.** After a legend that ends in `Unit,MW`, 40 kW was read as 40,000 kW. With `Energy unit,MWh,,,` the log was refused.

**Cause.** `find_unit_row_above` took any labelled row as positional, and counted a spreadsheet's padding as cells.

**Fix.** A distant row must be the only candidate, and follow the columns: it is about as wide as the header, skips a cell, or has only wide rows below it.
An unlabelled one must hold mostly units. Units next to the header win, unless they are single letters.

**Tests.** `metadata_above_the_header_is_no_row_of_units`; `a_single_unit_applies_above_a_row_of_descriptions` is the control.

**A distant row still overrode the adjacent one**, unlike in 0.2.0, in four ways:

| Adjacent row | Cause | Now |
|---|---|---|
| Below the header | The distant units were checked on a batch without rows, and refused the file | Such a batch takes the later units. The distant row fills empty cells if both agree |
| Below the header, with `*F` | Unreadable units counted only without other units | They count after a distant row too |
| `,W,C,F` | Single letters lost as possible data types | Only under a title such as `Type` |
| Without its trailing empty fields | It had to be as wide as the header | An empty first cell suffices |

Test: `units_next_to_the_header_take_precedence_over_a_row_above`.

**Units for only the first columns** were ignored above an empty or short line, because a legend has the same cells. `find_short_unit_row` now uses the task: the only
labelled row applies if its units fit those columns' quantities, and no line above names another column. After an unrelated key and value it is ambiguous, and refused.
Tests: `a_single_unit_applies_above_an_empty_line`, `a_single_unit_in_a_list_of_keys_applies_only_to_the_column_that_the_list_names`.

**Cost.** A file with `Rated power,45` above `Unit,MW`, whose second column is a power without a unit, needs `unit`.

**A tester of that rule** found three more cases (`metadata-unit-scales-second-column`):

| Symptom | Cause | Now |
|---|---|---|
| `Unit,MW` as the first key, or after an empty line, multiplied by 1,000 | Only the width of the line above was compared | Any other line with a value makes it ambiguous, unless a line names the second column |
| The same directly above the header | "Only wide rows below" held for no rows | The end of a list of keys takes the same rule |
| A declared `unit` overrode a file's only `Unit,MW` | Declared columns were skipped | It overrides only an ambiguous row |

Tests: `a_single_unit_is_ambiguous_beside_any_other_key_and_value`, `an_unambiguous_single_unit_overrides_the_declared_unit`.

`,F,F,F` and `Data-type,F,F` below a distant row of units were refused, because they lack a plain title. One letter in every column now counts as a data type if the
distant row has several quantities. Test: `a_row_of_units_applies_from_any_line_above_its_header`.

**A tester of the rule for the end of a list of keys** found two cases that it returned to the behavior of 0.2.0. Now a line that was ignored above the first header is ignored
between rows too, and a row whose column another line names applies whatever its quantity, so that decoding refuses it.

| Symptom | Cause | Test |
|---|---|---|
| Two concatenated exports with `Plant,North` and `Unit,MW` above each header differ by a factor of 1,000 if `unit` is `kW` | The declared unit overrides the ambiguous row above the first header, but between rows any line of units applies | `concatenated_exports_with_an_ambiguous_and_a_declared_unit_are_converted_alike` |
| `Tag,load` and `Unit,kWh` above the header are read as kW | `find_short_unit_row` ignores a row that does not fit the quantity, even if a line names the column | `a_named_column_with_the_unit_of_another_quantity_is_refused` |
