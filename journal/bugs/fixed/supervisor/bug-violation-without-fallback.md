# A violation started no fallback

Cases: `violation-without-fallback`, `trial-ignores-violation-while-disabled`. **Found by** a tester of release 0.2.0.

**How it showed.** If the violating row was also declined, or `enable` was off, the policy took control again after one step.

**Cause.** The violation was stored after the row's other checks, and a trial kept separate records.

**Fix.** Already fixed by the supervisor, which checks the constraints of every row first. Both cases pass; the second needed
adapting to the new state file.

**Test.** `a_violated_constraint_returns_control_for_a_hold_off_period`, `test_a_violation_between_steps_starts_the_hold_off`,
`a_violation_in_an_unusable_row_or_without_a_policy_starts_the_fallback`.

**Cost.** A trial's fallback is 12 steps, as without one.
