# Unreachable uploads were declared lost

J27 and X19, found by readers of the documents of release 0.2.0, and the rejections in the case `leader-without-api-links`.

**Symptom.** Acknowledged uploads on intact disks were rejected as `bytes_lost` after the round had waited 60 s for them.
Stopping two workers was enough, and so was the leader's own isolation.

**Cause.** The collector took 60 s of silence for a loss, and all f+1 holders could be workers.

**Fix.**
- The timeout is gone. Only the answers of all holders that are still members prove a loss. Other nodes' failures are
  ignored, or a dead worker or an unused admission would make a round wait for an upload that is really lost.
- At most f holders were workers, so that the loss of all workers delayed no round. [Now none counts](bug-worker-copy-stalls-run.md).
- The leader also asks a node that reaches a holder which it cannot reach itself.
- The driver plans again after 20 s of waiting, so that the finish-by time still ends the run.

Leaving an unreachable upload out of its round was considered. It needs a ledger rule that takes back a seal, and the
round could still lack its quorum, since the upload's site sends nothing else until the next round.

**Tests.** `crates/coordinator/tests/cluster/unreachable.rs`.

**Cost.** The replicas receive one copy of every upload, so workers no longer relieve their links and disks of all the
traffic. After more than f faults a round waits for the holders, until the finish-by time or `runs cancel`.
