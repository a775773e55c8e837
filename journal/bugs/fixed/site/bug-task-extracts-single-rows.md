# A task's expressions made a site upload exact rows

Case: `task-extracts-single-rows`. Found by a tester of the site agent.

**Symptom.** A task had 24 observations that were each nonzero in one row. The upload on the replica gave those 24 setpoints exactly, with their times.

**Cause.** The site checked which columns a task reads, but not what it computes, and uploaded exact moments.

**Fix.** The site asks its engineer about such a task, clips selective columns, and adds noise to its statistics. See [the decision](../../../decisions/site/row-disclosure.md), also for the cost.

**Tests.** `tests/operations/test_row_disclosure.py` and `crates/task/tests/disclosure.rs`.
