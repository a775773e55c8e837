# An update time can become the merge key if the task renames its time

**Known issue (lost or forked data).** If a task's `columns.timestamp` is not `timestamp` and the source has a column of update times, a new row can replace an expired one with the same update time, or a correction can fail the import. Leave that column out of the query.

**Found by** a developer, with random histories whose update times are exact multiples of the step apart.

**Cause.** A fetch has no task. It knows the time that import reads only under the default name, and otherwise counts the recurring rows.

**Attempts.** Of five failing seeds, the known name fixes all. Without it, four fail if the counts outrank the order of the times' texts. Four also fail the other way round,
which [breaks local times beside UTC](../fixed/site/bug-earlier-update-time-becomes-the-key.md). Ignoring small differences of the counts fixed one more. Passing the task's name to the fetch is untried.

**Expected failure.** `test_new_row_with_the_update_time_of_an_expired_one_does_not_replace_it[time]`.
