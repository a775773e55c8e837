# A zone's label in the time column's name was read as a fixed offset

Case: `zone-label-read-as-fixed-offset`. **Found by** the tester of fbedf45, which caused it.

**Symptom.** Under `Time (UTC+01:00) Wien` or `Time (GMT Standard Time)`, summer rows were an hour late. `(GMT+02:00) Europe/Berlin` was refused.

**Cause.** An offset was fixed unless the name matched a list of labels.

**Fix.** The default is inverted: inside a name, an offset is fixed only among words that describe a time column. Otherwise `time_zone` applies,
and a number must be one of that zone's offsets.

**Failed attempts.** Accepting the summer offset in every label read `(UTC+02:00) Helsinki, Kyiv` as Berlin's time. Windows' lists need the standard one.
Refusing every other zone's offset refused `(CET +01:00)` with `time_zone = "UTC"`, where it is now fixed.

**Test.** `a_label_of_the_site_zone_is_no_fixed_offset`.

**A plain `UTC` or `GMT`** was then ignored before unknown words, and counted at the end whatever preceded it. `HeaderZone::parse_plain_utc` now applies it unless a
negation, a conversion or another name of the zone revokes it. An unknown remark in its brackets may do either, so it is refused where the two readings differ.
`Etc/GMT-1` has POSIX's sign. Tests: `a_zone_applies_among_unknown_words`, `a_plain_utc_is_applied_ignored_or_refused_by_the_words_around_it`.

**Cost.** Logs with such names move to their true times, or need another name. A conversion in unknown words outside brackets is read as UTC.

**Sanitized names.** A tester found that `date_time_gmt_01_00` was then read as UTC (`sanitized-offset-read-as-utc`), because a number without a sign counted as an unknown word.
A nonzero number directly after the word now leaves `time_zone` in force, as in 0.2.0. `a_plain_utc_is_applied_ignored_or_refused_by_the_words_around_it` has those names.

**Intervals.** A tester of that rule found that `Time UTC (15 min)` and `timestamp_utc_15_min` were read as local time, two hours early in Berlin's summer, as in 0.2.0.
A number of minutes directly after the word is now skipped. The same test has those names. So are seconds, a year or a date, and a number that cannot be an offset,
as in `Time UTC 2024`. Test: `utc_applies_before_a_number_that_is_no_offset`.
