# The copies around an experiment pass no gate

**Known issue (a worse policy).** An experiment's versions share their numbers with production. The marked copy that begins it, and the one that resumes production, can score over 2% below
the version with the previous number. Each repeats a model that was published before, and neither can be released.

**Found by** the [check of tasks and shards](../../measurements/promise-check-of-tasks-and-shards.md). P5 compares each version with the previous one, and has no such exception.

**Cause.** A site keeps one chain and one mark of the highest version, so [an experiment continues the task's chain](../../decisions/cluster/several-tasks.md).

**Next step.** Give experiments their own chain, with a second mark at the sites.

**Expected failure.** `no_version_around_an_experiment_scores_over_2_percent_below_the_one_before`.

**Reviewed again, with no attempt.** After an experiment that reached 200, the next number must score 196, and production's 109 cannot. So one sequence of numbers keeps P5 only if production continues from the experiment.
