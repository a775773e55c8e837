# An error page replaced stored rows

Case: `command-error-page-replaces-rows`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** A maintenance page of 120 lines replaced 100 rows, and stayed after the source had recovered.

**Cause.** Only line counts were compared.

**Fix.** A response without a header and rows is never stored, and fails the fetch. A stored page has no rows, so the next response replaces it.

**Test.** `test_error_pages_fail_the_fetch_and_retention_removes_no_row`.
