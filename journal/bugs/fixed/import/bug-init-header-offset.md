# `init` refused a time column whose name has an offset

Case: `init-refuses-header-with-offset`. **Found by** a tester of release 0.2.0.

**Symptom.** `Date Time, GMT-05:00`, `Time (UTC-05:00)` and `Time (GMT+01:00)` gave "it has no header with a time column".

**Cause.** A line with `5:00` in it counted as data, unless it had `UTC+`. Import had its own, correct rule.

**Fix.** `has_clock_time` ignores an offset after `UTC` or `GMT`, for both.

**Test.** `test_draft_reads_a_time_column_whose_name_has_an_offset`. No cost.

**Follow-up.** `Time (+01:00)` and `Time (CET +01:00)` were still refused. A bracketed name whose first digit follows a sign is no time of day either.
Only an offset after `UTC` or `GMT` overrides `time_zone`, so `init` asks for the zone. The same test covers both names.
