# A moved output directory that needed its archive hung

Case: `moved-output-cannot-rebuild-from-archive`. **Found by** a tester of the [fix for copies](bug-local-copy-overwrites-original-through-archive.md), which caused it. No release had it.

**Symptom.** After a move and the loss of two of three replicas, the night printed only "Starting 3 replicas".

**Cause.** A move counted as a copy, whose replicas must form a quorum without the archive.

**Fix.** A directory that has kept its inode, and whose earlier path is gone, keeps its archive. A real copy without a quorum fails after 60 s, and names the cause.

**Test.** `test_moved_output_directory_rebuilds_two_lost_replicas_from_its_archive` and `rename_keeps_the_inode_and_leaves_no_original`.

**Limit.** A block-level clone on another machine keeps the inode too, so it passes for the original, as it already did under the same path.
