# One site's refused requests exhausted every replica's memory

Case: `refused-savings-exhaust-replica-memory`. **Found by** a tester of the guards of 0.4.0.

**Symptom.** 230 refused bodies of 2 MB aborted a majority under a limit of 640 MiB.

**Cause.** Each was committed before it was validated. The log is in memory, and no byte count caused a checkpoint.

**Fix.** A node runs the ledger's checks on its own copy before it proposes a command. 16 MiB of applied commands cause a checkpoint. See [the decision](../../../decisions/cluster/caller-budgets.md).

**Test.** `refused_requests_do_not_reach_the_log` and `log_of_few_large_commands_is_compacted`.

**Cost.** The checks of a command outside a round run twice.
