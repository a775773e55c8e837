# A policy file overrides an operator's reaction to a fault (open)

**Known issue (harm to a plant).** A policy file that runs by itself overrides an operator's reaction to a fault, which adds violations. Run it through
`advise` or `control`.

**Earlier measurements.** A policy file that runs by itself overrides an operator's reaction to a fault, which added up to 1.2 points of violations.

Found by the developer of the [site policies](../../decisions/learner/own-log-policies.md).

**Symptom.** On the test plant, an operator compensates an unlogged heat loss with 3 K. The file removes them, and 96 of 100 steps violate the customers' bound.

**Cause.** The file's only input is `observation`. `advise` and `control` also read the own controller's setpoint, and yield once that leaves its logged range.

**Why it is no limit.** It was closed as one, and [a second reading](../../measurements/second-reading-of-tasks-and-limits.md) reopened it. An operator who raises the curve while the file acts changes
no observation, so no function of `observation` can notice that. But the plant has that setpoint, and the file's inputs are the project's choice. An operator who has reacted before the file starts
does show: the supply is 3 K above the curve. A manual step of 2 K in warming weather leaves the same state, but a handover there would only delay the saving.

**Next.** Hand over while the supply is unusually far above the curve, and add an optional input for the own setpoint. Neither was tried.

**Expected failure.** `policy_file_keeps_an_operators_compensation_for_a_fault`.
