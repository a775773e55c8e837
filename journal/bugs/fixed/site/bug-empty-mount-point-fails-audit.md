# A night with an unmounted disk failed every later audit

Case: `empty-mount-point-fails-audit`. Found by a tester of the site agent.

**Symptom.** The agent trained in the empty mount point of `data_directory`. Once the disk was back, the audit reported that night's uploads as forged.

**Cause.** The only record of them was hidden under the disk.

**Fix.** The credentials directory has a second copy of `sent-uploads.txt`, and the audit reads both. A thief's copy of the credentials appends only to its own.

**Test.** `test_audit_accepts_the_uploads_of_a_night_without_the_data_directory`.

**Limit.** The history still lacks that night's receipts. Read-only credentials have no second copy, so such a site needs `--from`.
