# A widely exploring quarter outweighed the other sites at their own setpoints

**Found by** a developer, with `benchmarks.faulty_quarters`.

**Symptom.** With rewards that omit unmet demand at such a quarter, ten of ten `hard` fleets released a policy far below the best operator.

**Cause.** A wide log is near to every state and action, so it had most of the weight and gave full support everywhere.

**Fix.** A wide site has a hundredth of its weight and support, and the shared range may end at the outermost operator's mean. [The decision](../../../decisions/learner/wide-explorers.md) has the options, the cost and
the fleets that [still lose](../../open/bug-quarter-errs-near-the-policy.md).

**Test.** `test_widely_exploring_blind_quarter_does_not_lead_the_policy_without_declared_roles`.
