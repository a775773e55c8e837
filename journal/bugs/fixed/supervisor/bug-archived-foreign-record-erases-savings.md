# An archived record of another site erased the measured saving

Case: `archived-foreign-record-erases-savings`. **Found by** a tester of the fixes to the accounts and savings. After another site's `policy.trial.json` had been copied beside the policy and archived, `savings` gave no figure. Release 0.4.0 did not have this fault.

**Cause.** Every archive was read, and overlapping schedules remove each other's blocks.

**Fix.** Only archives with the current record's site ID are read.

**Test.** `the_archived_record_of_another_site_leaves_the_saving`.
