# An earlier state.json removed a held policy

Case: `restored-state-deletes-held-policy`. **Found by** a tester of the fixes. 0.4.0 has it too.

**Symptom.** A state file from the time of an ended withdrawal deleted a policy that was approved later.

**Cause.** The stored withdrawal named no release, and applied before the first poll.

**Fix.** Withdrawals and undone versions are stored with their release numbers, and say nothing of later releases.

**Test.** `test_state_file_from_an_ended_withdrawal_removes_no_later_policy`.
