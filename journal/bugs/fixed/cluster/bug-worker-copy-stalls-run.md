# An outage of one replica and one worker stalled the run

Case: `replica-and-worker-outage-stalls-run`. **Found by** a tester of the core.

**Symptom.** Of three replicas and a worker, the two holders of a pending upload were killed. The round stayed sealed until the run ended, and neither
node could be removed. 0.2.0 published after 62 s, by calling the upload lost.

**Cause.** Up to f of the f+1 holders could be workers. The promise covers f replicas and any workers, so a covered outage could hide every copy.

**Fix.** Only replicas count as holders, at ingestion and in each repair. A worker that receives an upload keeps an extra copy to score it.
Sealing without unreachable uploads was rejected: the holders can also fail after the seal.

**Test.** `round_merges_every_upload_after_a_worker_and_a_replica_have_stopped`.

**Cost.** Workers relieve the replicas only of scoring, and no longer of storage or traffic. They score only the uploads that sites send to them, and no longer
stand in for a replica with a full disk. The effect on a round's time was not measured.
