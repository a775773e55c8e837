# Moving an inbox's file over its earlier export stopped the site

Case: `superseding-inbox-file-stops-site`. **Found by** a tester of the fixes, as a regression that no release has.

**Symptom.** After `mv inbox/month.csv logs/`, the site refused its log, which had lost no reading.

**Cause.** The rows of the replaced export counted as lost while the inbox was empty.

**Fix.** The inventory has each file's numbers of rows and bytes. The earlier rows of a file that now has those of a removed file do not count as lost. **Limit:** an inbox file that has changed since the last import is not recognized.

**Test.** `inbox_file_may_replace_its_earlier_export_but_hides_no_lost_share`.
