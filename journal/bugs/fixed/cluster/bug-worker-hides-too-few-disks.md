# A worker hid `too_few_disks`

**Found by** a tester of the operator's tools, as `worker-hides-too-few-disks`.

**Symptom.** With a worker, and full disks on two of three replicas, the run stalled and no node reported that rounds wait.

**Cause.** The diagnosis counted the worker's disk, although its copy of an upload does not count.

**Fix.** It counts only voters.

**Test.** `test_disk_of_a_worker_does_not_replace_that_of_a_replica`.

**Cost.** None.
