# Pages misdescribed a second task, the pilots and an upload

**Found by** a tester of the pages, in Chromium.

| Fault | Cause | Fix | Test |
|---|---|---|---|
| After a `local` night, a second task's overview showed the first task's report | Every overview served the report | Only the default task's does | `test_report_and_plant_pages_agree_with_the_summary` |
| A pilot on the candidate counted as adopting the release, and the table of releases did not mark a staged one | Each plant was compared with its own expected release | The count is for the release that it names, and a staged release says "to the pilots" | `tests/test_staged_pages.py` |
| Four parts of an upload were "a part that this version does not know" | The test's task had no constraint | They are described | `the_tensors_of_a_task_with_constraints_are_described` |
