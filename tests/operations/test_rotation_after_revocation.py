"""A rotation of a stopped cluster after a revocation with other credentials than `cluster/operator`."""

from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_epochs import stop_replicas


@expect_open_bug("rotation-forgets-revoked-node")
def test_rotation_gives_no_key_to_a_node_that_another_administrator_revoked(cluster):
    cluster.run_command("cluster", "issue", "alice", "--credentials", "alice")
    cluster.run_command("keys", "revoke", "node", "c", "--credentials", "alice")
    cluster.run_process("status")
    stop_replicas(cluster)
    directories = cluster.run_command("cluster", "rotate-authority")["directories"]
    assert_bug_is_fixed("cluster/nodes/c/credentials" not in directories, "the revoked node has the new key")
