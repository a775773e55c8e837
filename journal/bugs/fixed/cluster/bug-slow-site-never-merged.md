# A live slow site was merged in no round, although the operator had raised `--straggler-cap`

Case: `slow-site-never-merged`. **Found by** a tester of the fix that bounds a run's waits. With five sites, one with a cycle of 60 s, and `--straggler-cap 10m`, 30 rounds ended after 37 s without it. 0.4.0 merged it in 127 s.

**Cause.** Without a finish-by time, a run's waits could together take as long as the rest of the run, or a constant 30 s.

**Fix.** That minimum is now a quarter of the straggler cap if this is more. The default cap gives the same 30 s, so one slow site still cannot multiply a night by default.
A site that needs more than both bounds is still not merged: no rule can merge a cycle of 60 s and at most double a night of 6 s.
A first attempt raised it only in a run's last six rounds. That passed the unit test but not the case, whose site needs one stale first cycle before its usable one.

**Test.** `slow_site_within_the_straggler_cap_is_merged_without_a_finish_by_time`.

**Cost.** With a raised cap, a short run can wait a quarter of it. See [the seal's decision](../../../decisions/cluster/seal-follows-arrivals.md).
