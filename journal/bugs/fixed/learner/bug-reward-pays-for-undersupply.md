# Advice went on while the reward paid for undersupply

Found by the developer of [the template's reward](../../../decisions/learner/template-reward.md).

**Symptom.** A supply that is 8.3 K lower delivered 23% less heat, and lowered the avoidable cost by 7%. At a plant without the constraints' sensors, `savings` then gave
no figure, but advice went on.

**Cause.** Colder pipes lose less, and no column shows the demand. No reward of one row can charge for it: 7.7 MW at 67.7 degrees is also what a plant logs that serves a
smaller demand in full, and there the lower loss is a true saving. Only the trial's random blocks separate the two.

**Fix.** Where a site lacks a constraint's sensor, or the task has no constraint, the night's derivation compares the load between the blocks, as `savings` does. A fall of over 4% vetoes the policy and the trial.

- It needs 5 standard errors instead of 3.5, since a veto ends the trial and no later block could refute it. It lasts until `equipment_changed` excludes those rows.
- A site that measures all constraints is exempt. No optimum within them adds unmet heat, and a supply that is 20 K lower can truly cut the heat sent out by over 4%.

**Limit.** A file that runs without a trial has no random blocks. Without the sensor, it stays within the operators' own offsets or a soft sensor's estimate.

**Tests.** `undersupply_vetoes_the_policy_of_a_site_without_the_constraints_sensor` and `a_load_that_falls_under_the_policy_withholds_the_saving`. The first replaces the expected failure
`undersupply_does_not_raise_the_reward`, which required the reward to tell those two rows apart.
