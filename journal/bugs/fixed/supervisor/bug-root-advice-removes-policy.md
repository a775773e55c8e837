# Advice that root tried cost the site its policy

Case: `root-advice-removes-policy`. **Found by** a tester of the site's programs. After one row of `advise --live` as root, the agent's service account could not read the supervisor's state, and derived no policy.

**Cause.** The journal, the monitors, the trial's record and the lock files stayed root's.

**Fix.** Each is given to the owner of its directory, as the other commands' files are.

**Test.** `the_files_that_root_writes_belong_to_the_directorys_owner`.
