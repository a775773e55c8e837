# At a low limit on open files, the sites' connections left none for blobs and Raft

**Found by** a tester of the speed work. With 330 descriptors and 350 sites on each replica, the nodes logged "Too many open files" 13,000 times, and five rounds took 94 s.

**Cause.** The reserves for handshakes, files and peers were percentages of the limit, but a node's own need does not shrink with it.

**Fix.** Each reserve is at least what it is at a limit of 1,280. The same run then took 31 s without that error (one run each).

**Test.** `low_limit_keeps_the_reserves_for_files_and_peers`. `test_burst_of_connections_is_served_and_leaves_descriptors_for_files` covers a burst at a low limit, and passed before too.

**Cost.** Below 1,280 descriptors, the sites take turns earlier: from 871 instead of 901 connections at 1,024.
