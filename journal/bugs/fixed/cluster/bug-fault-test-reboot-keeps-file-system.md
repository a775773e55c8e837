# The fault test's reboot keeps the old file system

Found by CI, in the campaign `write_errors`.

**Symptom.** After `reboot_after_full_pool`, one replica exited with 1 at every start.

**Cause.** The kernel's log showed that a metadata block of that replica's volume had hit the full pool, so ext4 aborted its journal and became read-only. The reboot should have
cleared that. But each reference command's sandbox has a copy of all mounts, and a sandbox of another test kept this one for three more minutes. `umount --lazy` succeeded, and the next
`mount -o loop` reused the loop device and its open file system. So most reboots also kept the page cache, whose loss these faults are meant to test.

**Fix.** A volume is mounted on the data directory, which the harness deletes after the unmount. That detaches the mount in every namespace. The harness then waits until the
loop device is released. The faults' limits, timing, workload and seeds are unchanged, and so is the product.

**Test.** `test_remount_closes_a_file_system_that_another_mount_namespace_has`.
