# The policy leaves a well-run quarter whose logs are far from all others

**Known issue (a worse policy).** If only a quarter of the plants is well run, and all others that vary a setpoint keep it about nine standard deviations away, the shared policy can settle between the two groups.

**Found by** a developer, on the valve task with two sites at a margin of 4 and six at 40. The policy costs about 400, against 16 for the best operators and 1,600 for the others.
With the others at 32 or less, it costs under 1. No action is in conflict.

**Probable cause.** No log covers the states between the groups. The policy imitates the nearest group, so it has two steady states, and no update crosses the gap.

**Attempts.** Wider perturbations and a stronger pull leave it as it was, and a first policy nearer to the majority makes it worse; see [the decision](../../decisions/learner/quarter-with-shifted-setpoints.md).

**Expected failure.** `a_well_run_quarter_far_from_all_other_logs_leaves_the_policy_above_its_operators`.
