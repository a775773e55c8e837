# `control` counted a violation in a step that `running` excludes (start-up-step-counts-as-running)

Found by a tester of the fix in `bug-control-poll-doubles-lagged-constraint.md`, which caused it. No release has it.

**Symptom.** With `running = "min(burner, lag(burner, 1)) > 0"`, a surge in the start-up step started the fallback after every start.
The policy acted in 54 of 119 steps instead of 102.

**Cause.** A poll was running if it was as either the current or the next step's row. That keeps a decision, but it also counted a violation.

**Fix.** A poll with a violation is not running if `running` excludes it as the current step's row. It ends the decision, but starts no
fallback. Requiring both rows was rejected: a `running` from a meter's difference would hide real violations early in each step.

**Test.** `violation_in_a_start_up_step_that_running_excludes_starts_no_fallback`.
