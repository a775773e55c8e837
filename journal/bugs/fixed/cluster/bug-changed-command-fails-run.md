# A new leader fails the run after another reference command was installed

**Found by** a tester of the core, as a lead.

**How it showed.** With another `reference.command` in every `task.toml`, the active run continued until its leader was killed. The successor failed it.

**Cause.** A node loads only the command of its own `task.toml`, and the first leader had loaded the run's before the change.

**Fix.** If no replica can run the run's command, the leader continues with the installed one, as it does with an edited script: the check's ID changes, and the
baselines are scored again. The run must have had baselines, every reachable replica must have that command, and the task's hash must be the same.
A command that an earlier run named marks outdated nodes, so the run still fails with it.

Letting followers keep the run's command would run one that their administrators have removed, against `docs/security.md`.

**Incomplete at first.** A tester of that fix found `renamed-check-script-fails-run`: with the old script deleted, the same leader still failed the run, since it kept the
check that it had loaded. `replace_command` now discards that check, and also accepts a second replacement in one run.

**Tests.** `run_continues_under_the_same_leader_after_its_script_was_renamed`,
`run_continues_under_a_new_leader_after_another_command_was_installed`, `run_continues_after_a_failover_with_baselines_of_the_new_command` and
`run_does_not_continue_with_the_command_of_an_earlier_run_or_of_another_task`.

**Cost.** The run's stored task names the earlier command; only `check_id` in the manifests shows the change. The replicas do not compare the new command's files until the next run.
