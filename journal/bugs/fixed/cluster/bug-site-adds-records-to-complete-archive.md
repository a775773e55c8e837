# After a recovery that lost nothing, a site could add uploads that it never sent

Case: `site-adds-records-to-complete-archive`

**Found by** a tester of the fix for [lost upload records](bug-restore-loses-upload-records.md), which caused it. A false time in such a record also silenced the alert on that site's last contact.

**Cause.** The ledger accepted returned records after every recovery, and took the site's last contact from them.

**Fix.** It accepts none after a recovery from a complete archive in which no run of the site's task was active. A returned record never changes the last contact.

**Test.** `site_adds_no_upload_to_a_complete_archive_without_an_active_run`.

**Limit.** If a run was active, a site can still misreport its own rejected uploads. An archive that failed just before the loss, unknown to the reporting sites, gives the same bytes and lacks true ones.

**Cost.** In that same interval, the receipt of an upload that arrived after its run had ended does not return.
