# An admission evicted a worker without copying its uploads

Case `worker-evicted-by-nodes-add`, found by a tester of release 0.2.0.

**Symptom.** After `nodes add w=OTHER_ADDRESS --worker` for a running worker, one crash lost up to 10 of 20 pending uploads.

**Cause.** An admission replaces the learners of its name, and a worker is a learner. Only a removal confirmed the copies first.

**Fix.** A request that would displace a worker first removes it, which confirms f+1 copies on the remaining nodes
before and after the change. Keeping the old worker until its successor has joined was considered: the
membership does not record which of two joined workers with one name is the successor.

**Test.** `uploads_move_off_a_worker_before_an_admission_replaces_it` in `crates/coordinator/tests/cluster/unreachable.rs`.

**Cost.** Such an admission takes as long as a removal. After a mistyped address, `nodes add` with the right one readmits the worker.
