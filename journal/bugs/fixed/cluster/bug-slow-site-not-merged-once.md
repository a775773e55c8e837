# A site on a slow link was often never merged

Case: `slow-site-not-merged-once`. **Found by** a tester of [the new seal](../../../decisions/cluster/seal-follows-arrivals.md). One real agent on 50 kbit/s ran beside 1,050 replayed sites for 50 rounds, and was merged in 0 of 3 nights.

**Cause.** Its merge was due only in the last six rounds, which pass in less than its cycle of 17 s unless they wait for it. A trace of the planner showed three ways in which they did not:

- A stale cycle set no pace, and a fresh one's wait was spread over more rounds than the run had left.
- Its heartbeats were up to 3 s old, so between two cycles the planner knew of no work for several rounds.
- In a small fleet, further merges of other slow sites had used up the run's spare time.

**Failed attempt.** Letting a stale cycle lengthen those rounds by half of its time merged the site in 1 of 3 nights.

**Fix.** One round waits for a due merge as a whole, if the site's cycle fits the spare time. The planner remembers an unmerged site's estimate, and other sites' further merges leave two such cycles.
The decision has the figures of each step.

**Test.** `each_site_on_a_slow_link_is_merged_although_rounds_are_shorter_than_its_heartbeats`.

**Cost.** Such a run is longer by up to two of the site's cycles, within the same bound.
