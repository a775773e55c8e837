# `restore` accepted another cluster's backup (partly open)

**Known issue (lost or forked data).** `recover` accepts another cluster's backup if 0.2.0 or earlier wrote it. Repeat it with the right one.

Case: `restore-accepts-other-clusters-backup`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** All replicas adopted a pilot cluster's ledger. Every agent exited as revoked, and the pilot's revocations stayed in the
nodes' credentials.

**Cause.** The backup was never compared with the node's credentials.

**Fix.** The cluster ID of the backup's authority, which a rotation keeps, must be that of the node.

**Test.** `test_backup_of_another_cluster_is_not_restored`.

**Cost.** None. A backup of release 0.2.0 has no authority, so it is still taken on trust. Its ledger holds only hashes of the sites' keys, and no certificate
that a node's credentials could verify. Node names cannot decide either, since clusters share them and a rebuilt one may have others.

**Since the [decision log](../../decisions/cluster/decision-log.md),** which replaced the code and tests above: the recovery refuses the sites' chain if the backup has other versions, so those sites do not report. The expected failure is `test_backup_of_another_cluster_is_not_restored_without_its_authority`.
