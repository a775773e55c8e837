# Dates and offsets were misread

**Found by** a tester of release 0.2.0. The tests are in `crates/import/tests/import/misreadings.rs`, unless another file is named.

| Case | Cause | Fix | Test |
|---|---|---|---|
| `two-digit-year-first-misread` | The year of `24/01/15` settled the order as day-first | A log whose days continue one year later is refused, and names `timestamp_format` | `leading_two_digit_year_...` |
| `header-offset-overrides-time-zone` | `Time (UTC+01:00)` overrode the zone also where it only labels it | A summer row under the zone's standard offset is refused, unless the config gives the whole name. `UTC time` equals `time UTC` | `standard_offset_...` |

Reading such a header as local time would misread loggers that do keep one offset all year, so the file is ambiguous.

**Cost.** Those loggers' sites must give the whole column name.

**Other days as evidence.** That rule needed rows on both sides of a midnight, so daily files of working hours, or one such day beside ISO dates, were still misdated.
`YearEvidence` refuses a log whose period is a year shorter, and under half as long, with day and year swapped. It reads no clock. Test:
`leading_two_digit_year_is_refused_if_other_days_show_it`, which also has the file that undid the attempt below.

**What remained.** A log of one date is the same text in both orders, so no rule can tell them apart: 100 rows of `24/03/14` are dated 24 March 2014. The expected failure was `leading_two_digit_year_is_not_misread_in_a_log_of_one_day`.

**Failed attempt** (08aa11b, reverted). It refused a log if reading the year first made its dates more recent but not future. A tester found that one daily file with `25.03.24`
then refused a whole month (`one-short-year-file-refuses-log`), and that an unchanged log with `27.06.26` would be refused from June 2027 on. Without the clock, one such day
cannot be told from an ordinary one, and refusing both would refuse today's export for `advise`. Test: `one_day_with_a_two_digit_year_is_day_first`.

That also holds for 24 March 2022 as `22/03/24`, whose day-first reading is the more recent one. Its expected failure was
`leading_two_digit_year_is_not_misread_if_the_day_is_a_later_year`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A log of one date with slashes and a two-digit year needs `date_order` or `timestamp_format`. `leading_two_digit_year_is_not_misread_in_a_log_of_one_day` and `leading_two_digit_year_is_not_misread_if_the_day_is_a_later_year` pass.
