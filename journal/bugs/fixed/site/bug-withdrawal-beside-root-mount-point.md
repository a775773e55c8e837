# A withdrawal beside an unmounted disk was undone by its return

Case: `withdrawal-beside-root-mount-point`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** The confirmed withdrawal had no effect until an agent polled.

**Cause.** The command wrote to the directory of the mount point's owner, which was root, and the lease was in that of the service account.

**Fix.** An account writes to its own directory, and a reader takes the newest hold of its own, the owner's and root's. A stricter command applies even if it could not read the last sequence number.

**Test.** `test_withdrawal_beside_a_mount_point_of_root_applies_when_the_disk_returns` and `offline_withdrawal_beside_an_unmounted_disk_applies_when_the_disk_returns`.
