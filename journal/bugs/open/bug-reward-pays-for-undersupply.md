# The template's reward pays for undersupply (partly open)

**Known issue (harm to a plant).** The template's reward pays for undersupply where no constraint is measured. `savings` then gives
no figure, but advice goes on.

Found by the developer of [the template's reward](../../decisions/learner/template-reward.md).

**Symptom.** A supply that is 8.3 K lower delivers 23% less heat, and lowers the avoidable cost by 7%. A plant that measures no constraint cannot tell
that from a saving.

**Cause.** Colder pipes lose less, and no column shows the demand.

**State.** That journal rejects two charges for a shortfall. Without a constraint's sensor, the supervisor keeps a trial within the operators' usual
offsets.

**Partial fix.** `savings` compares the load between the randomized blocks (`a_load_that_falls_under_the_policy_withholds_the_saving`). The same test
could veto the policy in the night's derivation, which is not built.

**Expected failure.** `undersupply_does_not_raise_the_reward`.
