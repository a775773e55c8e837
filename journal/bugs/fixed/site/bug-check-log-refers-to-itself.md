# `check-log` advised running `check-log`

**Found by** a tester of the manual, with invalid settings at an enrolled site.

**Cause.** It printed the heartbeat's summary of the error, which omits the details and refers to `check-log`, before the error itself.

**Fix.** It prints only the error.

**Test.** `invalid_format_is_reported_without_the_summary_for_the_cluster`.
