# A live slow site was merged in no round, although the operator had raised `--straggler-cap`

Case: `slow-site-never-merged`. **Found by** a tester of the fix that bounds a run's waits. With five sites, one with a cycle of 60 s, and `--straggler-cap 10m`, 30 rounds ended after 37 s without it. 0.4.0 merged it in 127 s.

**Cause.** Without a finish-by time, a run's waits could together take as long as the rest of the run, or a constant 30 s.

**Fix.** That minimum now grows by as much as the straggler cap exceeds its default, so one slow site still cannot multiply a night by default.
A site that needs more than both bounds is still not merged: no rule can merge a cycle of 60 s and at most double a night of 6 s.
Two attempts with a quarter of the cap passed the unit test but not the case. Its site needs one stale first cycle, and then nearly its whole second cycle in one early round, which may use only half of what remains.

**Test.** `slow_site_within_the_straggler_cap_is_merged_without_a_finish_by_time`.

**Cost.** With a raised cap, a short run can wait nearly one cap in all. See [the seal's decision](../../../decisions/cluster/seal-follows-arrivals.md).
