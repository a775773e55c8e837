# A forgotten `--task` used up a site's name

**Found by** a tester of the manual.

**Symptom.** `enrol` accepted a token of the first task beside another task's `task.toml`. The name then belonged to the wrong task for good, and no message named the cause.

**Cause.** Nothing compared the two before the token was used.

**Fix.** `enrol` sends the name in its `task.toml`. A first enrolment is refused if another task has that name, and the site can then be invited again. An unknown name is accepted, since the first task can be renamed.

**Test.** `test_enrolment_beside_another_tasks_file_is_refused_until_the_site_is_invited_to_it`.

**Cost.** The optional field `task_name` in `POST /v1/enrol`.
