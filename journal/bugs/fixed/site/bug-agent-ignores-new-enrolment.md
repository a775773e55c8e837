# A running agent ignores a new enrolment

Case: `running-agent-ignores-new-enrolment`. **Found by** a tester of release 0.2.0.

**Symptom.** After its certificate expired and `enrol` succeeded, the agent still presents the old one 75 s later, so a withdrawal
does not reach it. A restart ends it.

**Cause.** The credentials are loaded once.

**Fix.** The agent checks every second whether the stored credentials have another key, and then executes its command line again.
A connected agent can be refused before `enrol` has stored the new key, and it exited with 77. So `enrol` locks
`credentials_directory` from its request until it has stored the files, and a refused agent waits for that lock before it decides.

**Test.** `test_running_agent_uses_a_new_enrolment` in `tests/operations/test_agent_recovery.py`, with a connected agent and with one
that cannot connect.
