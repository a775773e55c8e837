# A lost `state.json` ended a hold

Case: `lost-state-file-ends-hold`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** After a reboot without the file, a held site installed the waiting release.

**Cause.** `released/release.json` marked a directory as one of an earlier release, although every release writes it. The upgrade then made up a state: no hold, and a clearance for any derived policy.

**Fix.** A directory with stored decisions, or a record with a verdict and no directory ID, is not an earlier one. The agent upgrades a directory before its first poll. `policy hold` creates the state file again and keeps the installed policy.

**Test.** `lost_state_file_grants_no_clearance_and_ends_no_hold`.
