# A trip cancelled a violation

Cases: `trip-cancels-violation`. **Found by** a tester of the unreleased 0.3.0.

**How it showed.** After a violation that stopped the plant for a step, `control` started no fallback: 710 trips in 1,440 steps.

**Cause.** The stored violation moved to the next step's row, which was ignored because it was not running. In `advise --live`, a
violation in a later row of a step was never charged either.

**Fix.** The controller passes that row on as running but unusable. The supervisor keeps a violation from within a step, and
charges it with the next row, running or not.

**Test.** `violation_that_trips_the_plant_starts_the_fallback`, `a_violation_within_a_step_is_charged_also_if_it_stops_the_plant`.

**Cost.** None.
