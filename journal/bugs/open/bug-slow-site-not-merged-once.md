# Above 125 sites, one slow site is often never merged

**Known issue (a worse policy).** In a fleet of over 125 sites with rounds of about a second, a single site whose cycle takes ten times as long can miss every version of a night, although the run could afford to wait for it.

Case: `slow-site-not-merged-once`. **Found by** a tester of [the new seal](../../decisions/cluster/seal-follows-arrivals.md), which caused it. One real agent on 50 kbit/s ran beside 1,050 replayed sites for 50 rounds.
It was merged in 0 of 3 nights, and in 2 of 2 before that change. Several slow agents together were all merged.

**Cause.** Its merge is due only in the last six rounds, which pass in less than its cycle of 17 s unless they wait for it.

**Tried.** A stale cycle now lengthens those rounds (`stale_cycle_lengthens_a_large_fleets_round_only_if_its_sites_merge_is_due`). The site was then merged in 1 of 3 nights.
The rest of the cause is not traced, so no test is expected to fail. A guess: between two cycles, or while its heartbeat waits behind its upload, the planner knows of no work and waits only the minimum grace.
Beginning the due rounds by the site's cycle instead of a count is untried.
