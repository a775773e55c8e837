# A much worse policy replaced the release after the best-run quarter missed a night

Case: `absence-releases-worse-policy`. **Found by** a tester of the night's result.

**How it showed.** A policy that scores 8 replaced one of 66, and every plant cost 6 to 14% more.

**Cause.** The run forgot the absent sites, and returned the policy to the other operators' range. The fleet check clips offsets to each site's reach, so both policies had about the same score.

**Fix.** The merge keeps a policy that depends on absent sites, and the check counts offsets beyond the reach. See [the decision](../../../decisions/learner/releases-across-nights.md).

**Tests.** `policy_stays_while_the_sites_that_logged_its_actions_are_absent`, `versions_beyond_the_reach_of_every_evaluator_are_ranked_against_the_release`.

**Cost.** Training pauses during such an absence, for at most 30 runs. Steady nights release less often.
