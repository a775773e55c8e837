# A short error page counted as a successful fetch

Case: `command-error-page-hides-outage`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** Neither `check-log` nor `status` showed the outage.

**Cause.** The page became the command's output for an empty period, and the missing rows counted as retention.

**Fix.** A fetch fails if a stored period gets a message, and no response has rows or the stored header.

**Test.** `test_error_pages_fail_the_fetch_and_retention_removes_no_row`.

**Cost.** A source that prints a message for an empty period, and has no recent row at all, counts as down.
