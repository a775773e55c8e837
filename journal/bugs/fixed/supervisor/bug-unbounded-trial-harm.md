# Nothing bounded a trial's harm

Cases: K8, K15, J17, J19. **Found by** a tester of release 0.2.0 and a reader of the journal.

**How it showed.** A plant without remote sensors left 23% of its heat undelivered. A stuck meter or a slowly growing loss went
unnoticed. An immediate effect on one constraint lifted the bound from a delayed one.

**Cause.** The search had separate guards without a budget, and the template's reward paid for undersupply.

**Fix.** Already fixed by [the supervisor](../../../decisions/supervisor/supervisor.md) and [the template's reward](../../../decisions/learner/template-reward.md). Checked on test plants;
the pandapipes runs of K8 and K15 were not repeated.

**Test.** K8: `a_constraint_that_repeats_the_setpoint_does_not_replace_an_unmeasured_one`. K15:
`a_stuck_meter_is_named_after_four_of_its_usual_intervals`, `a_constraint_sensor_that_sticks_with_noise_is_named`. J17:
`a_loss_that_grows_slowly_never_becomes_normal`. J19: `an_action_with_an_immediate_constraint_is_still_bounded_by_a_delayed_one`.

**Cost.** See the supervisor's entry. The budgets bound only the measured loss.
