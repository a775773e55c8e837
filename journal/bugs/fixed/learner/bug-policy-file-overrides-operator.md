# A policy file overrides an operator's reaction to a fault (a limit)

Found by the developer of the [site policies](../../../decisions/learner/own-log-policies.md).

**Symptom.** A file that runs without `advise` or `control` added up to 1.24 points of violations after a fault that no sensor shows.

**Two histories** give the file the same input in every step. In both, the file holds the supply 2 K below the curve.

1. Nothing happens.
2. A heat loss that no sensor shows cools the customers by 3 K. The operator learns of it by telephone, and raises the own controller's curve by 3 K.

The raised setpoint is never applied while the file acts, so no observation shows it. The file must act in the first history, and so it does in the second.
Starting it after the reaction does not help: a supply 3 K above the curve is also what a manual step of 2 K leaves while the weather warms.

**Why there is no further input.** The file's only input is `observation`, and programs rely on that. One that can read the own controller's setpoint can also run `advise` or `control`, which
yield once that setpoint leaves its logged range. [The manual](../../../../docs/site-policies.md#limits) states the limit.

**Test.** `an_operator_who_leaves_the_logged_setpoints_keeps_control`. The expected failure `policy_file_keeps_an_operators_compensation_for_a_fault` required the file to tell the
histories apart, and was removed.
