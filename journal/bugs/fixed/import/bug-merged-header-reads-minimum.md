# A name that was merged over Min, Avg and Max gave the minimum (merged-header-reads-minimum)

Found by a tester of the plant's side.

**Symptom.** A supply temperature with a mean of 80 was imported with a mean of 75. The only warning was for the skipped row of labels.

**Cause.** A merged cell's text is in its first column, and the labels below it were not read.

**Fix.** If that column is labelled as a minimum or maximum, and the next has a label but no name, the file is not read. The message
asks to move the name to the intended column.

**Test.** `a_name_over_several_statistics_is_refused_unless_its_column_is_no_extreme`.

**Cost.** Such an export needs that edit, or only the average.

**Regression and remainder.** A second tester found that the unit `min` before an unnamed `Status` column was refused, and that `Min [h]` and
`Min value` still gave the minimum. Now a label's first word counts, and one of the unnamed columns after it must be labelled as another
statistic. The test above and `the_unit_min_before_an_unnamed_column_is_no_minimum` show both.

**Other languages.** Swedish labels still gave the minimum. `Statistic::parse_label` now knows the word stems of most European languages, Chinese, Japanese and
Korean, in any word of a label. Test: `name_over_several_statistics_gives_no_minimum_in_any_language`. A word outside that list still passes.
Deciding by the order of the values was rejected: a value before its two alarm limits is ordered too.

**Intervals.** A tester found that `Minute average` and `15 min avg` then counted as a minimum, which refused the file (`minute-label-read-as-minimum`). Words for minute, and `min`
between a number and another word, are now skipped. The same test has both kinds of label.

**Abbreviations.** `Lo` and `Hi` count as whole words, and the same test has them.

**What remained.** The minimum is read under labels outside the list, such as `Bottom,Center,Top`. Such a file has the same shape as one with a value before its setpoint
and its limit, which must be read. The expected failure was
`name_over_statistics_with_unknown_labels_gives_no_minimum`.

**Closed** by [the contracts](../../../decisions/import/signal-contracts.md). A name over several labelled columns needs `label`, unless the first is evidently the reading. `name_over_statistics_with_unknown_labels_gives_no_minimum` passes.
