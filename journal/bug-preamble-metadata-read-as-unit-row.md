# Metadata above the header became the second column's unit

Case: `preamble-metadata-read-as-unit-row`. **Found by** the tester of fbedf45, which caused it.

**Symptom.** After a legend that ends in `Unit,MW`, 40 kW was read as 40,000 kW. With `Energy unit,MWh,,,` the log was refused.

**Cause.** `find_unit_row_above` took any labelled row as positional, and counted a spreadsheet's padding as cells.

**Fix.** A distant row must be the only candidate, and follow the columns: it is about as wide as the header, skips a cell, or has only wide rows below it.
An unlabelled one must hold mostly units. Units next to the header win, unless they are single letters.

**Tests.** `metadata_above_the_header_is_no_row_of_units`; `a_single_unit_applies_above_a_row_of_descriptions` is the control.

**Cost and open case.** A row with units for only the first columns is ignored again above an empty or short line, because a legend has the same cells.
`a_single_unit_applies_above_an_empty_line` is an expected failure.
