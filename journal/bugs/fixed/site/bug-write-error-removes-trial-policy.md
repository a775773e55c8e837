# A write error removes a trial's policy

**Found by** a tester who reviewed d3015ad, which caused it, as a lead.

**Symptom.** A policy with insufficient evidence runs in a trial. A derivation with the same verdict cannot be written, and the policy is removed.

**Cause.** Every verdict but adoption was treated as a veto.

**Fix.** After a write error, the installed policy is removed only for a veto, or if it loses its adoption.

**Test.** `write_error_removes_the_policy_of_a_trial_only_after_a_veto` in `crates/agent/src/policy_store.rs`.
