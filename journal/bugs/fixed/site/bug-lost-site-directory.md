# A lost site directory dropped the hold, the consent and the trial

**Found by** a reviewer and a tester of release 0.2.0: K6.

**Symptom.** After the loss of `data_directory` the agent installed the release despite a hold, and shared any column. The
trial's measured saving was gone, and a site had no backup command.

**Cause.** All three existed only in that directory, and an empty one looked like a new site's.

**Fix.** An agent that finds an upload that it did not send holds releases, and shares only the columns of that upload's
task. `backup` and `restore` cover a site. See [restores.md](../../../decisions/cluster/restores.md).

**Tests.** `tests/operations/test_site_backup.py`.

**Cost.** The engineer must approve or resume after a loss. Without a backup, the trial's state cannot be recovered.
