# One unreadable round directory stopped the deletion of all uploads

**Found by** a tester of the core, as a lead.

**How it showed.** Beside an unreadable entry in `blobs/uploads`, resolved uploads were never deleted, so the disk would fill.

**Cause.** The sweep ended at its first file error, and met the same one in each pass.

**Fix.** It skips a round that it cannot measure or delete. The sweep of version blobs skips an undeletable file too.

**Test.** `sweep_skips_an_unreadable_round_directory`.
