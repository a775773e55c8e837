# An emptied subdirectory with compressed history was accepted

Case: `unmounted-compact-share-is-accepted`. **Found by** a tester of the fixes. 0.4.0 has it too.

**Symptom.** A share with 45% of the rows disappeared without a problem.

**Cause.** The check compared bytes, and old history is usually the compressed part.

**Fix.** It [compares rows](bug-compressed-inbox-stops-site.md). A row of a long table counts like one of a wide table.

**Test.** `compressed_file_counts_with_its_rows`.
