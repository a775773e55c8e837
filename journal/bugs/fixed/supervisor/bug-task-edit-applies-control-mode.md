# A changed task made a service in shadow mode take control

Case: `task-edit-applies-control-mode`. **Found by** a tester of the clients.

**Symptom.** site.toml had been prepared with `mode = "control"`. At the next change of the task, the running shadow service wrote setpoints without a restart.

**Cause.** `control` reads the whole config again for a new task, which may need new tags.

**Fix.** The mode stays that of the process's start.

**Test.** `test_a_task_change_applies_no_edited_mode`.
