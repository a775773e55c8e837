# A power loss could drop the receipts of refused rounds from the history

**Found by** a tester of the site's agent, as a lead. No power loss was run.

**Symptom.** After refused rounds, the history had receipts beyond its last fsync.

**Cause.** Only a manifest was fsynced, none follows a refused round, and a poll repeats only the last upload.

**Fix.** A rejection is fsynced too.

**Test.** `receipt_is_durable_once_its_upload_is_rejected`.

**Cost.** One fsync for each rejected upload.
