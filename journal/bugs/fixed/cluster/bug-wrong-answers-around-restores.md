# Wrong answers during and after a restore

**Found by** a tester of release 0.2.0, on separate machines: K2, K3 and K30. All were fixed before the last round.

**K2.** Uploads that were pending in the backup were listed as rejected, although their sites had been told `merged`,
because the restore cancelled the run. Sites now return those outcomes; see [restores.md](../../../decisions/cluster/restores.md). Test:
`test_backup_alone_restores_the_cluster_with_the_outcomes_that_sites_were_told`.

**K3.** During a restore, a poll without `highest_seen` got the backup's older version. It now gets none. Test:
`test_forced_restore_skips_the_numbers_that_silent_sites_have_seen`.

**K30.** `versions list` showed only the restored version after a forced restore, which the same test covers. Without a
quorum, `nodes list` showed the members that this operator had last seen, and now asks the nodes. Test:
`test_node_list_without_a_quorum_shows_the_changes_of_another_operator`.
