# Footers, totals and another tag's text ended held values

Cases: `footer-ends-held-values`, `known-empty-rows-end-held-values`. **Found by** the tester of 3633475, which caused them.

**Symptom.** Daily exports that end in `(48 rows)` kept 69 of 719 transitions. `Average 01.01.2024` and an alarm text with a comma ended holds too.

**Cause.** A name that normalizes to nothing was a prefix of every tag. Any control character or leading date was a cut row, and any unknown tag could be any other.

**Fix.** Punctuation, 0x1A and a time cell with another word are annotations. So are single cells that end a file with a line terminator, which a truncated
file lacks. An unknown tag counts only beside a known one or binary damage.

**Tests.** `a_footer_between_rows_ends_no_hold`, `a_total_or_the_text_of_another_tag_ends_no_hold`, `a_final_cell_is_a_footer_if_its_line_is_terminated`.

**Cost.** A last row that was cut in its first cell and then given a terminator ends no hold.

**A bare number or date between rows** still ended the holds, since it looks like a row that was cut in its time. Such a cell is now completed with the rest of
each adjacent row's time. It is a cut row only if a result lies between those rows. A whole date that only one of them has is a heading.
Tests: `a_bare_row_count_between_rows_ends_no_hold`, `a_bare_number_or_date_ends_a_hold_only_if_it_can_be_a_truncated_time`.

**Limits.** A line that equals the start of the adjacent times, such as that day's date at noon, ends the holds, which drops and counts transitions. The first or last
row of a day ends none if it is cut exactly after its date. Nor may a row that is cut within its date in a file that is not sorted by time.
