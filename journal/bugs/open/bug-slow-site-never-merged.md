# A live slow site can be merged in no round, whatever `--straggler-cap` permits

**Known issue (a worse policy).** Without a finish-by time, a run does not merge a site whose cycle is longer than about the rest of the run and 30 s, even if `--straggler-cap` permits the wait.

Case: `slow-site-never-merged`. **Found by** a tester of the fix that bounds a run's waits. With five sites, one with a cycle of 60 s, 30 rounds ended after 37 s without it. 0.4.0 merged it in 127 s, and `--finish-within 2h` does in 138 s.

**Cause.** `compute_seal_time` bounds the sum of the waits also when a site's first merge is due. Lifting that would let one slow site multiply a run's duration again.

**Expected failure.** `slow_site_within_the_straggler_cap_is_merged_without_a_finish_by_time`.
