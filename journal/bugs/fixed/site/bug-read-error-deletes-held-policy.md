# A read error on `state.json` deleted a held policy

Case: `read-error-deletes-held-policy`. **Found by** a tester of the site's agent, in 0.4.0.

**Symptom.** The file was unreadable for 3 s, and the policy was gone for good.

**Cause.** One predicate stood for both a withdrawal and a missing state.

**Fix.** A missing state stops the policy and holds releases. Only the plant's withdrawal removes the file.

**Test.** `nothing_withdrawn_acts_and_only_a_withdrawal_removes_a_held_policy`, a seeded property test of hidden, damaged and restored files.

**Cost.** A program that reads `policy.onnx` itself keeps the file while the state is missing.
