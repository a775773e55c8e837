# The merge recognized fewer forms of a unit than import

Case: `other-unit-forms-relabel-stored-rows`. **Found by** a tester of the site's programs.

**Symptom.** A new meter's unit in brackets, JSON, a legend, a cell or a column of another name silently relabelled 600 stored readings.

**Cause.** The merge looked only for bare symbols, in columns with a unit's name.

**Fix.** It asks import for the unit of each cell that has changed, and of the legend.

**Test.** `unchanged_reading_keeps_its_unit_in_each_form_that_import_reads`, `unit_in_a_legend_is_a_headers`.
