# A new task disables a plant's limit

Case: `limit-dropped-by-next-task`. **Found by** a tester who reviewed fb808dc, which caused it.

**Symptom.** A plant sets `limits.inflow_setpoint.min = 460` for an offset action, and the next task uses the absolute action `inflow`.
`check-log` passes, and `advise` gives setpoints down to 441.9. Merged constraints and a constant with a new unit lose their entries too.

**Cause.** A task ignores another task's entry unless it suspects a rename, and it suspected one only within a kind of limit or a unit.

**Fix.** A limit is ignored only if every action and constraint that is new, or shares a name or expression with it, has an entry. Units no
longer matter for constants and converted columns. No rule can detect every change, so `check-log` and the agent warn of each ignored
limit and constant.

**Cost.** Tasks have no order, so a limit for a new constraint also makes the installed task ask for an entry for an older constraint on the
same expression. `limits.NAME = {}` suffices.

**Tests.** `an_entry_whose_subject_changes_its_form_is_refused` and `an_ignored_limit_is_reported` in `crates/import/src/other_tasks.rs`.
