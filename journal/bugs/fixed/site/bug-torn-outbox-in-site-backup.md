# A torn outbox hid an outdated data directory

Case: `torn-outbox-in-site-backup`. **Found by** a tester of the operator's tools.

**Symptom.** A backup overlapped an upload. Restored on a new PC after a later run, it installed a policy that the engineer had withdrawn.

**Cause.** The outbox is overwritten in place, so a copy can be torn. The agent took a torn outbox for a power loss, and then any unknown upload for its own.

**Fix.** A torn outbox accounts only for uploads up to the round in its header, which is that of the interrupted write or of the one before.
Replacing the file by a rename was rejected: it costs each round another fsync, and leaves the existing backups torn.

**Cost.** None.

**Test.** `test_torn_outbox_explains_no_upload_of_a_later_run`.
