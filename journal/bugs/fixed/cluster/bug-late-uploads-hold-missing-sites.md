# Late uploads each hold the round's list of missing sites

Found by a reviewer of the limits of 0.4.0, who saw a slow follower grow from 1.0 to 5.7 GB in 5 s, just after it had restarted Raft.

- **Cause:** an upload kept its round's record until its acknowledgement. The record of a closed round lists every missing site, at about 56 bytes each.
  A node that falls behind has thousands of late uploads in progress, for a round that lacks its sites. 5,900 uploads and 12,000 missing sites make 4 GB.
- **Fix:** an upload keeps only the three fields that it needs. [The window of transfers](../../../decisions/cluster/overload.md) also bounds the uploads in progress.
- **Test:** `tests/operations/test_late_upload_memory.py`. With 48 uploads and 20,000 missing sites, `23ac4c06` grows by 79 MB of the computed 84. The original run was not repeated, so its cause is inferred.
