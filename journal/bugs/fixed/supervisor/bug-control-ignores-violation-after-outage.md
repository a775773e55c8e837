# A violation started no fallback if `control` had missed the first half of its step (control-ignores-violation-after-outage)

Found by a tester of the plant's side.

**Symptom.** After a restart 160 s into a 300 s step, three polls violated a bound. The policy acted on all of the next 11 steps.

**Cause.** Polls of a step without a decision returned before the constraints were checked.

**Fix.** They are checked too. The violation is stored with the pending row, whichever step that is, or in memory before the
first row, and the next decision starts the fallback.

**Test.** `violation_in_a_step_without_a_decision_starts_the_fallback`.
