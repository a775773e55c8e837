# The next task's trial amplitude stops live advice

Case: `next-tasks-amplitude-stops-advice`. **Found by** a tester of the site.

**Symptom.** With `trial.amplitude` for an action of the next task, `advise --live` refuses to start under the installed one.

**Cause.** `[trial]` was not among the tables from which a task omits the entries of the site's other tasks.

**Fix.** `advise` and `control` omit those amplitudes. Another task's setpoint in `[control]` is still refused, and the manual now says so:
if it were ignored, the plant could follow an output that nothing writes.

**Test.** `test_trial_amplitude_for_the_next_task_keeps_live_advice_working` in `tests/operations/test_agent_recovery.py`.
