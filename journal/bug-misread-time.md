# Dates and offsets were misread

**Found by** a tester of release 0.2.0. The tests are in `crates/task/tests/import/misreadings.rs`, unless another file is named.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `two-digit-year-first-misread` | The year of `24/01/15` settled the order as day-first | A log whose days continue one year later is refused, and names `timestamp_format` | `leading_two_digit_year_...` |
| `header-offset-overrides-time-zone` | `Time (UTC+01:00)` overrode the zone also where it only labels it | A summer row under the zone's standard offset is refused, unless the config gives the whole name. `UTC time` equals `time UTC` | `standard_offset_...` |

Reading such a header as local time would misread loggers that do keep one offset all year, so the file is ambiguous.

**Cost.** Those loggers' sites must give the whole column name.

**A log without a midnight.** 100 rows of `24/03/14` were still dated 24 March 2014. Refusing every such log would refuse today's export for `advise`.
Now a log is refused if reading the year first spreads its dates no further, and makes them more recent but not future. Tests:
`leading_two_digit_year_is_not_misread_in_a_log_of_one_day`, `two_digit_year_needs_a_setting_only_if_it_is_more_plausible_first`.

That rule reads the clock. One day from an earlier year, such as `25.03.24`, then needs `date_order`. A year-first day whose other reading is more recent and not future,
such as `22/03/24`, cannot be told from an ordinary log.
