# Live spreadsheet days were read as Unix seconds

Case: `live-spreadsheet-days-read-as-seconds`. **Found by** a tester of release 0.2.0.

**Symptom.** The replay read `45306.25` as 2024-01-15, and `advise --live` as 1970-01-01. A task with a lag declined all 600
rows.

**Cause.** A stream's unit was inferred from the magnitude of each number, which has no range for spreadsheet days.

**Fix.** A stream applies import's `detect_unit` to its first 64 distinct timestamps as they arrive. Until they span more than 1, numbers
from 30,000 to 80,000 are days.

**Test.** `live_numeric_timestamps_have_the_unit_that_import_finds`.

**Cost.** If a stream counts seconds from an episode's start and begins in that range [off the grid](../import/bug-relative-seconds-read-as-days.md), its first row is misdated, unless
`timestamp_unit` is set.
