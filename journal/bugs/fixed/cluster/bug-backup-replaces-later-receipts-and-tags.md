# A backup replaced one with later receipts and tags

Case: `backup-replaces-later-receipts-and-tags`. **Found by** a tester of the operator's tools.

**Symptom.** After a recovery from an earlier backup, `backup` overwrote a later one's only copy of a receipt and a tag.

**Cause.** It compared only the chain of decisions.

**Fix.** A backup records its log position, and each epoch that of its source. See [the decision](../../../decisions/cluster/incomplete-sources.md).

**Test.** `test_backup_keeps_records_that_are_no_decisions`.

**Cost.** One table of ledger version 6. A later backup is kept even if its further entries changed nothing. A backup of 0.4.0 has no position until it is renewed.
