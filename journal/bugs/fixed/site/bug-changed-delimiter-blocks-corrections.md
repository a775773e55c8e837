# After a change of the delimiter, one correction stopped the site

Case: `changed-delimiter-blocks-corrections`. **Found by** a tester of the site's programs. 0.4.0 replaced the file.

**Symptom.** A command changed to semicolons, and later corrected a value. Import refused the log, since a file that was set aside had the old one.

**Cause.** If no table could hold both syntaxes, all stored rows were set aside.

**Fix.** Only those are that the response lacks, or in which it lacks a reading. The rows are paired by their columns' names, in any delimiter, decimal mark and encoding.

**Test.** `table_in_another_syntax_keeps_only_the_rows_that_the_response_lacks`.
