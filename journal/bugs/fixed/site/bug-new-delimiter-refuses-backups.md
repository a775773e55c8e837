# After a new delimiter, every backup reported lost rows

**Found by** a tester of the site's programs. Case: `new-delimiter-refuses-backups`

**Symptom.** `backup` refused its directory, although no reading was lost.

**Cause.** `has_lost_rows` looked for each kept row's exact bytes, but the earlier file has that row without its replaced numbers.

**Fix.** It also compares the earlier files with the text that the merge would write to one.

**Test.** `test_backup_continues_after_a_correction_under_a_new_delimiter`.
