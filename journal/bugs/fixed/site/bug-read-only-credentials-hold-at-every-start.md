# With read-only credentials, one lost data directory removed the policy at every start

**Found by** a tester of the site agent.

**Symptom.** 6 of 6 restarts after `policy resume` removed the policy and held releases.

**Cause.** The copy of the directory's ID could not be replaced, so it differed at each start.

**Fix.** After the hold, `data-directory-alias.txt` records both IDs, and that pair counts as equal.

**Test.** `unwritable_copy_reports_each_lost_directory_once` in crates/agent.

**Cost.** One more file in `data_directory` in that state.
