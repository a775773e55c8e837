# A mapping for a new task's column breaks the installed policy

Case: `new-column-mapping-breaks-installed-policy`. **Found by** a tester of release 0.2.0.

**Symptom.** After a site adds `format.columns.NAME` for the next task, `advise --config` fails on the installed policy, and a
later rollback leaves the plant with none.

**Cause.** An entry for a column that the task does not read is refused, and one site.toml serves the released,
the current and the next task.

**Fix.** `data_directory/tasks/` keeps each task that the agent has seen, or that `check-log --config` has checked. An entry of
`[format.columns]`, `[constants]`, `[limits]` or `control.read` that only another of these tasks uses is ignored. Ignoring every
unknown name was rejected, because a misspelled limit or unit would then not apply. A renamed action or column has the same risk,
so a limit, conversion or constant is still refused if the task has a key of the same kind that the other task lacks and that has no
entry. The error asks for an entry under both names.

**Cost.** `check-log` now writes one file to an existing `data_directory`. The setpoints of `[control]` must still match the task.

**Tests.** `test_tag_for_the_next_task_keeps_the_installed_policy_and_a_rollback_working` in
`tests/operations/test_agent_recovery.py`, the tests in `crates/import/src/other_tasks.rs`, and
`a_point_that_only_another_known_task_reads_is_read_too` in `crates/control/src/config.rs`.
