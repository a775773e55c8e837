# A new log row keeps a restarted agent from resuming its training

Case: `new-log-row-prevents-resume`. **Found by** a tester of the unreleased 0.3.0.

**Symptom.** After one row was added during a run, as `control` does at each step, a restarted agent logs "starting anew". It
rejoins the run, so only work is lost.

**Cause.** The restart imports the log as it is now, and the learner refuses a state with another fingerprint.

**Fix.** The learner's state also holds where each series ended, with its last row's action and reward, which the next row's arrival
may replace. If the state does not fit the log, the agent cuts the log there and compares the fingerprint again. The run thus
continues on its own rows, as in an agent that was never killed. The site policy is still derived from the whole log.

**Cost.** A second copy of the log during such a restart. If earlier rows were corrected or deleted, the training starts anew as before.

**Tests.** `test_killed_agent_resumes_although_its_log_has_grown` in `tests/operations/test_agent_recovery.py`, and
`a_learner_restored_on_a_longer_log_gives_the_same_upload_unless_an_earlier_row_changed` in `crates/learn/tests/learn/formats.rs`.
