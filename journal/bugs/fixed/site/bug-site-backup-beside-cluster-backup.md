# A site's backup was accepted in a cluster's backup directory

**Found by** a tester of the manual. It put the site's unencrypted key beside a backup that is otherwise safe to hand out.

**Cause.** Only a cluster's backup checked what else the directory holds.

**Fix.** A site's first backup into such a directory is refused. A directory that already has both is still updated and restored, so that no scheduled backup stops.

**Test.** `create_shared_backup` in `test_site_backup.py`.
