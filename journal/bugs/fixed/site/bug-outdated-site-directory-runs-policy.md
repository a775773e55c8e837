# A lost or restored site directory ran a withdrawn or vetoed policy

**Found by** a tester of the unreleased 0.3.0: `data-loss-drops-withdrawal-without-upload` and
`restored-site-runs-vetoed-policy`.

**Symptom.** A site without an upload installed a policy that its engineer had withdrawn. A restored site kept the backup's
policy although each night vetoed it.

**Cause.** Only an unknown upload revealed a loss, and the resulting hold froze whatever was installed.

**Fix.** The data directory has a random ID with a copy beside the credentials, so the agent notices a replaced directory at
its start. After either sign it removes the installed policy as well as holding releases.

**Tests:** `test_site_without_an_upload_notices_a_lost_data_directory` and
`test_outdated_backup_does_not_return_a_withdrawn_policy`.

**Cost.** After a restore from a backup that predates an upload, or beside a copy of the agent, the plant's own controller
acts until `policy resume`.
