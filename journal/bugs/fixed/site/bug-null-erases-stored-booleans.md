# A null erased stored booleans, and `#N/A` any reading

Case: `null-erases-stored-booleans`. **Found by** a tester of the site's programs.

**Symptom.** A source expired the old values of a `boolean` column, and the fetch overwrote the 600 stored ones.

**Cause.** The merge had narrower notions of a reading and of an absent value than import.

**Fix.** It asks import what a cell holds. An absent value is one of ten words with any punctuation, or one of `format.missing_values`.

**Test.** `no_spelling_of_an_absent_value_replaces_a_reading`.

**Cost.** Another status text, such as `Bad`, still replaces a reading, as a correction.
