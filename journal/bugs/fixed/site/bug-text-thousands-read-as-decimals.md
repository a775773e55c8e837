# A typed source's text with thousands separators was read 1,000 times too small

Case: `text-thousands-read-as-decimals`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** With `decimal_mark = ","`, the text `4.104` from PostgreSQL was read as 4.104.

**Cause.** Import replaced the configured mark unless it saw a comma, since it did not know which columns PostgreSQL had formatted.

**Fix.** `fetched/ID.typed` lists the columns that have no numeric type. The configured mark applies to those unless their cells rule it out. **Limit:** a file has one mark, so a column of floats beside one of text with decimal commas is still refused.

**Test.** `decimal_comma_applies_to_the_text_columns_of_a_typed_source`, and `test_decimal_mark_applies_to_a_text_column_of_postgresql`.
