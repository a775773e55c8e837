# After a restart, `nodes remove` accepted the last holders of an upload

Case: `restart-skips-last-holder-guard`. **Found by** a tester of the cluster's promises.

**Symptom.** Two shards with a pending upload were down, and the replicas restarted. Both removals then succeeded, and the upload became `bytes_lost`.

**Cause.** The guard asked whether a leaving holder is a shard, which only its ping says.

**Fix.** It applies to every leaving voter or worker that holds the upload.

**Test.** `upload_gets_all_its_copies_elsewhere_once_the_removal_of_its_shard_has_begun` restarts the replica before the removal.
