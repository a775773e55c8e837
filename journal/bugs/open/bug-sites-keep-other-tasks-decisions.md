# A site keeps the decision records of other tasks

**Known issue (leaks and access).** Every site stores the chain of decisions for a recovery. So it can decode the other tasks' task files, manifests, scores and release numbers, but no model, upload or reference file.

**Cause.** One chain covers [all tasks](../../decisions/cluster/several-tasks.md), and its records are not encrypted.

**Options.** A record's rows are opaque to a site, so only the key is the problem. None of these was built.

| Key | Why not |
|---|---|
| One that the ledger draws | A backup from before it cannot read the later records, so a recovery would lose decisions that it keeps today |
| One derived from the authority's key | The same, for a backup from before a rotation |
| One that is wrapped for the root, in the chain | It works, but the replicas receive the records after `recover`, which alone has the root, has ended. A recovery needs a further step |

**Expected failure.** `decision_records_hide_other_tasks`.
