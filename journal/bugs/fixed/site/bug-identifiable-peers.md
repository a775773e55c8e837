# Sites could match a version's peers to plants (K32)

Found by a reviewer of release 0.2.0.

**Symptom.** A version held the curves, relative costs and constants of up to 24 plants, and all 12 of a fleet could be named.

**Cause.** They were in the order of the upload list, which sites read.

**Fix.** Versions no longer hold peers: see [own-log-policies.md](../../../decisions/learner/own-log-policies.md), which also has the cost. A site that joined
later gets a model of 0.2.0 only while it is released or trained from.

**Tests.** `test_versions_hold_only_the_policy_and_no_constant_of_any_site`, and `check_state_of_release_2` in `test_upgrade.py`.
