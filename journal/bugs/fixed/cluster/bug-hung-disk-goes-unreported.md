# A leader with a hung disk kept its term (leader-on-hung-network-volume, low-space-hides-hung-leader-disk)

**Found by** the tester of the core.

**Symptom.** Two healthy replicas committed nothing for 90 s, and `releases withdraw` failed. The leader's data directory was on a FUSE volume whose server had stopped,
or on a frozen file system with less than `storage.reserved_bytes` free.

**Cause.** `find_disk_fault` measured the free space first. On a network volume, that `statvfs` blocked the step-down task and every thread that answered a ping.
With little space it returned `Full`, which does not end a leadership, before it looked at the overdue probe. The earlier tests blocked only `fsync`.

**Fix.** The periodic probe measures the free space on its blocking thread, and the diagnosis reads only stored values. `Failing` takes precedence over `Full`.
The repair task's test for a file's existence has also moved to a blocking thread.

**Cost.** `disk_full` and `disk_free_bytes` can lag by the probe's 3 s. A write still measures the space itself.

**Tests.** `low_free_space_hides_neither_a_hung_probe_nor_an_io_error` and `disk_status_does_not_access_the_file_system`. Both of the tester's scripts pass.
