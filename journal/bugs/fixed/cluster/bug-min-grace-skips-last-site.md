# From 200 sites on, the minimum grace did not wait for every live site

Case: `min-grace-skips-last-site`. **Found by** a tester of the core of 0.4.0.

**Symptom.** With `--min-grace 2m`, each round was sealed 0.5 s after its quorum, without a site that needed 8 s more.

**Cause.** The planner dropped the longest wait of each 200 as an outlier, also within the minimum grace.

**Fix.** A site that arrives within the minimum grace is always awaited.

**Test.** `minimum_grace_waits_for_an_outlier_but_not_for_a_site_that_never_sends_a_heartbeat`.

**Cost.** At most the minimum grace, which is 30 ms by default.
