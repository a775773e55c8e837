# A night in a copy of `local`'s output replaced the original's history

Case: `local-copy-overwrites-original-through-archive`. **Found by** a tester of the operator's tools, in 0.4.0.

**Symptom.** The original rebuilt from the archive, and released the copy's policy.

**Cause.** The copy got its own authority and ports, but its ledger kept the attachment.

**Fix.** The first night of a copy starts the replicas once with every archive forbidden, and detaches it. That needs all voters, and no request to the archive.

**Test.** `test_night_in_a_copy_leaves_the_archive_of_the_original_unchanged`.

**Cost.** A directory that is moved to another file system counts as a copy, and must attach its archive again. That night starts the replicas twice.
