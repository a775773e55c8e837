# A trial's saving is wrong after the task's step changes

Case: `savings-wrong-after-step-change`. **Found by** a tester of the site. Release 0.2.0 has it.

**Symptom.** A trial saved 5,354. After `step_seconds` went from 300 to 600, `savings` gave -672.

**Cause.** The rows' times were computed with the step in the trial's state, but the log was imported with the task's.

**Fix.** They are computed with the task's step, at no cost.

**Test.** `a_saving_depends_neither_on_the_stored_step_nor_on_a_later_series_name` in `crates/supervisor/tests/plant/trials.rs`.
