# A row of units above the header counted only if it was adjacent

Case: `unit-row-two-above-header-ignored`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** With the lines Unit, Description and header, 113 degF was read as 113 degC, without a warning.

**Cause.** Import and `init` looked at one line above the first header. A later header with other columns had no units from above at all.

**Fix.** Both use `find_unit_row_above` on all lines before a header. A row labelled as units wins, then the nearest one.

**Rejected.** Accepting any row with a known symbol would read `Type,F,F` as Fahrenheit. An unlabelled distant row needs several units, or nothing else.

**Test.** `a_row_of_units_applies_from_any_line_above_its_header`.

**Cost.** None known. As before, units above a later header are also checked against the previous header, so concatenated exports whose columns
change quantity are refused, and must be separate files.
