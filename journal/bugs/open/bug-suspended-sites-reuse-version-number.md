# A run without the suspended sites can lose its version numbers (open)

**Known issue (lost or forked data).** If suspensions, revocations or enrolments let a run publish without over half of the earlier sites while the archive is unreachable, and all replicas are then lost, a recovery from the archive without that run's sites uses its version numbers again.

Case: `suspended-sites-reuse-version-number`. **Found by** a tester of the fixes to the recovery.

**Cause.** The archive ends without an active run, and so appears complete. The round's quorum is of the sites in the lost history, and the recovery's majority is of those in the archive, so the two can be disjoint.

**Why it is open.** The recovery cannot detect it: the archive and every report are the same as without the lost run, and any one silent site can have been the only active one. Skipping the numbers beside any silent site would leave a gap after nearly every recovery.
The running cluster could publish nothing while the archive is behind, unless over half of the archived sites have stored the run's start. That would also end the [related bug](bug-initial-version-number-after-stale-archive.md), but stop such runs. It was not built.

**Expected failure.** `version_of_a_run_without_the_suspended_sites_keeps_its_number`.
