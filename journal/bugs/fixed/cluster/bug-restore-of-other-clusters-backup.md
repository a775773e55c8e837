# A restore accepted another cluster's backup

Case: `restore-accepts-other-clusters-backup`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** All replicas adopted a pilot cluster's ledger. Every agent exited as revoked.

**Cause.** The backup was never compared with the node's credentials.

**Fix.** Since release 0.3.0 a backup names its cluster. An earlier one names none, but it cannot belong to a cluster that was created with a root, so `recover` refuses that pair.
Without its cluster directory it restores into an empty one, under a new root.

**Tests.** `test_backup_of_another_cluster_is_not_restored` and `test_backup_of_another_cluster_is_not_restored_without_its_authority`.

**Limit.** Both clusters are older than their roots, and the backup is of release 0.2.0 or earlier. Its ledger has only hashes of the sites' keys, and the cluster directory has none of those, so
the backups of two clusters with the same node names look alike. No site's report then counts, so the recovery does not end, and it can be repeated with the right backup.
