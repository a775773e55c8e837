# UTC in the time column's name was ignored unless it ended the name

Case: `header-utc-not-at-end-ignored`. **Found by** a tester of the site's tools. Release 0.2.0 has it too.

**Symptom.** With `time_zone = "Europe/Copenhagen"`, 12:00 under `UTC Date/Time`, `timestamp_utc_start` or `Time (+01:00)` became 10:00Z, without a warning.

**Cause.** All text from "utc" on was parsed as the zone, and a failure counted as no zone. The date column's name and the row of units were not read.

**Fix.** `HeaderZone::parse_name` finds UTC or GMT as a word, or a bare offset, in all three places. An unreadable offset is refused.

**Rejected.** Taking every offset as fixed would shift the summer rows under `(UTC+01:00) Brussels, Copenhagen` or `UTC+1/+2`, which were read correctly.
Such a label keeps `time_zone`, and is refused if its offset is not that zone's standard one.

**Test.** `an_offset_applies_from_any_part_of_the_time_columns_name`.

**Cost.** Logs with such names move to their true times, or are refused.
