# Two meters were merged if their column had an unknown name

**Symptom.** Five-minute rows of two meters formed one signal at a step of 900 s, if the column that told them apart was named `asset` or `devEUI`.
`outdoor_20011234.csv` and `outdoor_20019876.csv` became one tag.

**Cause.** A word list named the columns that identify a source, and the fallback needed two or three readings per step. Any six digits from 19 or 20 on were a date.

**Fix.** [The readings decide](../../../decisions/import/sources-and-units.md) whether a column or a file names a source. A file name loses only a valid date.

**Tests.** `two_meters_are_refused_at_any_rate_and_under_any_name`, `two_meters_are_refused_without_a_column_that_names_them` and `a_serial_number_in_a_file_name_is_no_date`.
