# A sensor's number was read as a day

Case: `tag-number-read-as-day`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** `load_1_02-2024.csv` and `load_2_02-2024.csv` became one tag.

**Cause.** Any two numbers before a year counted as a date.

**Fix.** A date that ends with its year needs its own separator, which differs from the one before it.

**Test.** `test_number_of_a_tag_is_no_part_of_the_month_in_a_file_name`.
