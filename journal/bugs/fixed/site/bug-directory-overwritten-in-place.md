# A copy written over a running agent's directory undoes a withdrawal

Case: `directory-overwritten-in-place`. **Found by** a tester who reviewed 3d2d6bb.

**Symptom.** After `cp -a copy/. data/`, a policy that the engineer withdrew is installed again, and stays so after a restart.

**Cause.** `cp` keeps the history's inode and the directory's ID, which was all that the agent compared.

**Fix.** The agent also restarts if the history is shorter than what it has written, and the checks of the start then apply.

**Test.** `test_earlier_copy_written_over_a_running_agents_directory_does_not_undo_a_withdrawal` in `tests/operations/test_agent_recovery.py`.
