# A new leader fails the run after another reference command was installed (open)

**Found by** a tester of the core, as a lead.

**How it showed.** With another `reference.command` in every `task.toml`, the active run continued until its leader was killed. The successor failed it, with an error that names the cause.

**Cause.** A node loads only the command of its own `task.toml`, and the first leader had loaded the run's before the change.

**Why it is open.** Letting followers keep the run's command would run one that their administrators have removed, against `docs/security.md`.
Continuing with the new command would gate the run by a check that its task does not name.

**Expected failure.** `run_continues_under_a_new_leader_after_another_command_was_installed`.
