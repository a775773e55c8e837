# `recover` with only `root` does not refuse a working cluster (open)

**Known issue (stalls and crashes).** `recover` refuses a working cluster only if the `cluster` directory has its `authority`. With `root` alone it writes the
next epoch, and starting that cancels the run and loses the upload records since the backup. Run `pessimist status` first.

**Found by** an independent tester.

**Cause.** `recover_cluster` calls `check_no_working_cluster` only with a previous authority, since that issues the certificate for the status request.
A refusal whenever a replica's port accepts a connection would also refuse a dead replica behind a proxy.

**Expected failure.** `test_recovery_with_only_the_root_refuses_a_working_cluster`.
