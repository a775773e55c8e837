# A quarter that logs its setpoints far too low can ruin the shared policy

**Known issue (a worse policy).** In a task without declared roles, a best-run quarter that logs its supply 10 K too low can make the shared policy cost a correct plant several times as much as its own operator; the site policies were not harmed.

**Found by** a developer, on `hard` with 12 sites. A shift of 5 K harmed no correct plant in four fleets, and one of 10 K ruined three of four.

**Cause.** The guards against a shifted quarter need declared roles, since they let an honest `hard` fleet's policy decline.
[The decision](../../decisions/learner/quarter-with-shifted-setpoints.md#tasks-without-declared-roles) has the measurements and the failed attempts.

**Expected failure.** `a_quarter_with_far_shifted_setpoints_harms_no_other_plant_without_declared_roles`.
