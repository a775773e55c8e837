# After a restore of `local`'s cluster, every night failed

**Found by** a tester of the operator's tools. In 0.2.0 the nights fail too.

**Symptom.** After `restore` or `override-quorum` on a replica in OUT, each night exited at once. It also replaced `OUT/policy.onnx` with the backup's release.

**Cause.** `local` started the run before the agents, but no run starts until the agents have ended the restore. It then wrote its outputs from the unfinished restore.

**Fix.** During a restore, `local` starts the agents first and waits for its end. A night that ends before that writes only its failure. It does not wait for a release
that the restore's hold withholds from a site. Forcing the restore and resuming releases remain the operator's decisions, since both can drop a withdrawal or a hold.

**Test.** `test_night_finishes_a_restore_and_keeps_the_later_release`.

**Cost.** If a site of the backup has no log, the night waits 10 minutes for `finish-restore --force`, and then fails.
