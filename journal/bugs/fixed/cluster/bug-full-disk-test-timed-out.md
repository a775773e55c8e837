# A test of the full disk's recovery timed out once (cause not established)

**Found by** a developer, in a run of the whole suite beside other work, at a load average of up to 445 on 32 cores.

**Symptom.** `full_disk_frees_the_reserve_file` freed the reserve, and its node then stayed in the phase `DiskFull` for 90 s. At least 18 other tests of that program ran for over 60 s at the time, and passed.

**What was tried.** 1,648 runs, 40 at a time on two cores, all passed. Reading found no holder that could keep the storage open after `close_node`.

**Possible causes.** The node leaves that phase only when `statvfs` reports 4 MiB for unprivileged users, while the other tests run as root and can use the reserved blocks. So other work that fills the
shared disk fails this test alone. The disk had 36 GB free before and 26 GB afterwards, and was not sampled in between. A stall of the disk would fit too. The test is unchanged.
