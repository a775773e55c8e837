# A plant without a historian could never join a task with a new column

Case: `recorded-site-never-gets-new-column`. **Found by** a tester of the clients and connectors.

**Symptom.** Every night reported that the log lacks the column.

**Cause.** `control` dropped the tags of other tasks, and followed the new task only once it had a policy, which needs the column.

**Fix.** It records the tags of every task that the site knows. A bad reading of such a tag ends no decision.

**Test.** `the_tags_of_another_task_are_recorded_and_their_failures_end_no_decision`.

**Cost.** Each poll reads these tags too, so an address that breaks the connection now matters before its task is installed.
