# A recovery from a backup loses the later upload lists (open)

**Known issue (lost or forked data).** After a recovery from a backup, later versions lack their upload lists, even if all their sites report. Attach an archive, which has them.

**Found by** the developers.

**Limit.** A list needs the entry of each of its sites, since only the whole list has a hash. The weights and flags beside it were on the lost disks alone.

**Not built.** The sites now [return their own records](../fixed/cluster/bug-restore-loses-upload-records.md), so `uploads --round` names each version's uploads. A list that is rebuilt from them needs two more changes:
`audit` compares a list with the records of its rounds, which are lost, and `versions show` would give each site a weight of 0.

**Expected failure.** `test_restore_recovers_the_upload_list_of_a_version_whose_sites_all_report`.
