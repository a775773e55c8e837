# A site keeps the decision records of other tasks

**Known issue (leaks and access).** Every site stores the chain of decisions for a recovery. So it can decode the other tasks' task files, manifests, scores and release numbers, but no model, upload or reference file.

**Cause.** One chain covers [all tasks](../../decisions/cluster/several-tasks.md), and its records are not encrypted.

**Next step.** Encrypt each record's rows with a key that every backup has. A backup of release 0.1.0 has no key, and the chain must still continue it.

**Expected failure.** `decision_records_hide_other_tasks`.
