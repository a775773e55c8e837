# `--other-disk` turned a complete archive into a backup

Case: `other-disk-demotes-current-archive`. **Found by** a second tester of the operator's tools.

**Symptom.** The numbers skipped without a warning, and the archive was not sealed.

**Cause.** The disk had one unconfirmed entry more, and so replaced the archive as the source.

**Fix.** The archive is sealed among any sources, and stays complete unless the disk has a later decision. The reported history also had an active run and a silent site, where the numbers [must skip](bug-stale-archive-reuses-version-number.md) with or without the option. `recover` now says so.

**Test.** `test_disk_without_a_later_decision_leaves_the_archive_complete`.
