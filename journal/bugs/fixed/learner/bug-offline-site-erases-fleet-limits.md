# One offline site made the release erase every plant's saving

Case: `offline-site-erases-fleet-limits`. **Found by** a tester of the night's result.

**How it showed.** One of four `field` plants missed a night. The next release took the others' saving from 7.5% to 0.

**Cause.** Each merge replaced the fleet's effects by those of the run's sites, and an effect needs three. The fleet check scored every version with the latest limits.

**Fix.** An absent site's effects stay, and the check counts the limits that a version lacks. See [the decision](../../../decisions/learner/releases-across-nights.md).

**Tests.** `fleet_effects_stay_while_too_few_sites_that_measured_them_are_present`, `test_release_keeps_its_saving_without_the_best_run_quarter`.

**Cost.** The merge state has a new format.
