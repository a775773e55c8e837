# A stopped replica made a shard's upload count as lost

**Symptom.** With an archive and one replica down for 15 s, an upload was rejected as `bytes_lost` at once if its last copy was on a shard or worker that did not answer, as during a restart.
It took one damaged disk besides. The manual says that the round waits for that holder.

**Found by** reading, in the [check at 2,000 sites](../../../measurements/promise-check-at-2000-sites.md).

**Cause.** The rule that gives up the copies of long unreachable replicas compared two counts: the holders that had failed, and all such replicas. Before shards, most of those were holders.

**Fix.** It counts only the replicas that hold the upload.

**Test.** `archive_gives_up_no_upload_of_a_worker_because_an_unrelated_replica_is_down`.
