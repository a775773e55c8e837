# Gaps of half an hour ended held setpoints

**Symptom.** With steps of 300 s and a gap of 30 minutes two hours after each change, 4,451 transitions under 0.3.0 fell to 192. Two exports of the same tags that
were 30 s apart, and a legend with a reworded description, were refused.

**Cause.** Any gap of over four steps ended every hold; the limit was an hour. Any burst of readings counted as two sources, and any other legend entry as another tag.

**Fix.** If the logger pauses at least three times within its files, for up to an hour, the longest pause is proposed as `max_gap_seconds`. Rarer gaps still end a hold,
which keeps [a lost half hour](bug-held-value-survives-damage.md) from giving 70 for 90. Two files are two sources only if [their levels differ](../../../decisions/import/sources-and-units.md).
A description with spaces may change, unless the old one has moved to another column, or the columns are numbered from 1 and neither text abbreviates the other.

**Limit.** A log whose setpoint changed within one of its usual pauses has the same bytes as one in which it did not.

**Tests.** `a_logger_that_often_pauses_within_its_file_ends_no_hold`, `two_exports_of_the_same_tags_form_one_series` and
`a_legend_may_reword_a_description_but_not_describe_another_tag`.
