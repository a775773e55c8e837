# `recover` ignored the proxy, and stopped a healthy cluster

Case: `recover-ignores-proxy-and-seals-working-archive`. **Found by** a tester of the operator's tools.

**Symptom.** The command could not reach the replicas, and sealed their archive for good.

**Cause.** Its client, and that of the `cluster` commands, had no proxy.

**Fix.** All commands share one option and one set of client options. `--abandon` now removes a seal. See [the decision](../../../decisions/cluster/irreversible-steps.md).

**Test.** `test_commands_of_the_cluster_directory_use_the_proxy` and `test_abandonment_removes_the_seal_of_the_archive`.
