# Files with one tag were refused if the date in their name ends in the year

Case: `tag-file-name-day-first-date`. **Found by** a tester of a site's inputs, in 0.4.0.

**Symptom.** `load_01.02.2024.csv` matched no tag.

**Cause.** Only a date that starts with its year was removed.

**Fix.** A date with separators may end in its year.

**Test.** `date_in_a_files_name_may_have_its_year_last`.
