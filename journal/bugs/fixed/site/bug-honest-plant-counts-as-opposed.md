# An honest plant beyond its optimum counts as opposed

**Fixed** by `meter_verified`, which replaces the [clearance](../../../decisions/site/clearance.md). The merge still reports such a plant, since a reversed meter gives the same log.
`test_plant_that_opposes_the_fleet_adopts_once_its_meter_is_verified` replaces the expected failure. The rest of this entry describes release 0.3.0.

Found by the developer of the [site policies](../../../decisions/learner/own-log-policies.md), in 14 of 372 site-nights.

**Symptom.** A plant whose supply is so low that raising it saves gets `opposite_effect`, so its policy may act only in a trial.

**Cause.** The diagnosis compares the signs of the plants' mean effects, whatever their operating points. A reversed meter gives the same sign.

**State.** No fix has been attempted.

**Expected failure.** `honest_plant_beyond_its_optimum_is_not_opposed`.
