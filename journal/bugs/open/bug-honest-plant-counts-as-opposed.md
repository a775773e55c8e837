# An honest plant beyond its optimum counts as opposed (open)

**Known issue (a worse policy).** An honest plant that runs beyond its optimum counts as opposed to the fleet, so its policy acts
only in a trial.

Found by the developer of the [site policies](../../decisions/learner/own-log-policies.md), in 14 of 372 site-nights.

**Symptom.** A plant whose supply is so low that raising it saves gets `opposite_effect`, so its policy may act only in a trial.

**Cause.** The diagnosis compares the signs of the plants' mean effects, whatever their operating points. A reversed meter gives the same sign.

**State.** No fix has been attempted.

**Expected failure.** `honest_plant_beyond_its_optimum_is_not_opposed`.
