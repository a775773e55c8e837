# After a crash between `released/` and `latest/`, a hold and `resume` lifted a veto

**Found by** a tester of the site agent.

**Symptom.** A trial gave setpoints on 547 of 1,000 rows under `wrong_unit`.

**Cause.** Only `released/` had the fault. A hold hid that record from the agent, and `resume` installed the older `latest/`.

**Fix.** `hold`, `withdraw`, `approve` and `resume` first copy such a policy to `latest/`. `hold` and `withdraw` proceed if the copy fails.

**Test.** `commands_keep_a_fault_that_a_crash_left_only_in_released` in crates/agent.

**Cost.** None.
