# Flagged sites shaped the merge

Covers K20. Found by a code reviewer of release 0.2.0.

**Symptom.** Sites flagged as `wrong_unit` were peers in the prior that bounded every plant's trust region.

**Cause.** That prior [no longer exists](../../../decisions/learner/own-log-policies.md), but the same mistake remained in the merge. A site flagged for `drift` or
`step_change` kept its weight. Every flagged site also counted toward the fleet's sizes, the typical variation of each action, and the
staleness that shortens a step.

**Fix.** Any flag sets the trust to 0, and those figures come from the ensemble's members. Flagged sites still vote in the diagnoses,
which are made anew in every round. Unless their unit or upload is wrong, they also supply diagnosis states, where only the others' critics count.

They also voted on the direction of each action's effect, and so could veto an honest plant as `opposite_effect`. They no longer do.

**Tests.** `a_round_gives_the_same_model_without_its_flagged_uploads` compares the models bit for bit. `flagged_sites_cannot_make_an_honest_one_oppose_the_fleet`.

**Cost.** A plant whose cost in equal conditions really changed by over 24% contributes nothing until it removes its earlier rows. It keeps its own policy.
