# An upgraded fleet kept its old release, and saved less

**Symptom.** With 0.3.0, run `generate f --form field --sites 10 --scale 0.3 --seed 7316` and `local f --output o --rounds 14 --replicas 1`. The site policies save 2.6%.
A night of 20 rounds with 0.4.0 then released nothing, and they saved 0.9%. A fresh start on the same logs saved 7.1%.

**Cause.** The fleet check cannot compare an absolute policy with a relative one. The sites derive their origins from the parent's margins, which an old model lacks, so the first
relative candidate only repeated their own curves: it scored -0.990 against -0.926. Even the fresh start's release scores lower, since the check sees no gain at a plant whose
log has no variation, and discounts a setpoint near a constraint.

**Fix.** Under the fleet check, an absolute policy at plants with unlike limits is treated like one that was trained without the constraints. The next run records an untrained
new start, and its first release replaces the old one without a comparison. That fleet's site policies then save 7.6%.

**Rejected.** Scoring the absolute policy as 0 would have passed an incomparable version as an ordinary one.

**Cost.** A model of 0.3.0 records no limits, so any with unlike sizes or site constants starts anew once. If its limits are alike, it gets an ordinary first night's policy.

**Tests.** `test_policy_without_origins_is_replaced_after_a_new_start` and `an_absolute_policy_at_unlike_limits_starts_anew_as_a_relative_one`. Both get the absolute policy from `fedavg`.
