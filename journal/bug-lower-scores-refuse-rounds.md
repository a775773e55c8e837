# A reference command that scores everything lower gets every round refused (open)

**Found by** a tester of the core, as a lead.

**How it showed.** After an unwatched input lowered all scores from 100 to 90, a candidate as good as its parent was refused. A failover to a machine
with another build of the simulator has that effect. The next run scores its baselines again. No worse policy is published.

**Cause.** `confirm_baselines` scores the parent again only for a candidate that passes.

**Why it is open.** Scoring the parent after a refusal too would lower the baselines whenever the command has a temporary fault that depresses every score,
and a fault that gives all policies one score would then pass any candidate. Limiting that to the first round of a new leader keeps the risk.

**Expected failure.** `candidate_that_equals_its_parent_is_published_after_all_scores_have_fallen`.
