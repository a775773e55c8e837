# Renaming one of two loops reset its accounts

Case: `renamed-loop-resets-accounts`. **Found by** a tester of the plant's live advice. A loop with an exhausted violation budget got setpoints at once under a new name, after a pause of three steps.

**Cause.** A new name inherited only from series whose latest step was within one of the newest. A name that had been used before inherited nothing.

**Fix.** A new or returning name also inherits from each other loop, however long it has been idle. An idle loop hands its usage over once, so that it cannot pause every later name. [The decision](../../../decisions/supervisor/account-inputs.md) has the alternatives.

**Test.** `a_loop_that_is_renamed_after_a_pause_keeps_its_usage` and `an_undeclared_loop_that_is_renamed_beside_another_keeps_its_usage`.
