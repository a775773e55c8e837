# One site's total made the alliance's report fail

Case: `one-total-breaks-savings-report`. **Found by** a tester of the API's guards. A month with `sample_count` 2, or a standard error of 1e200, failed every report that included it.

**Cause.** The ledger accepted totals from which no interval follows, and the report needed one for each row.

**Fix.** The report leaves such a total out and names its site, which also covers stored ones. The mean over plants leaves out such an estimate too.

**Test.** `test_report_leaves_out_and_names_a_site_with_an_invalid_total`.
