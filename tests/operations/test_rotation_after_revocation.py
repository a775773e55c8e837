"""A rotation of a stopped cluster after a revocation with other credentials than `cluster/operator`."""

from test_epochs import stop_replicas


def test_rotation_gives_no_key_to_a_node_that_another_administrator_revoked(cluster):
    cluster.run_command("cluster", "issue", "alice", "--credentials", "alice")
    cluster.run_command("keys", "revoke", "node", "c", "--credentials", "alice")
    cluster.run_process("status")
    stop_replicas(cluster)
    assert "cluster/nodes/c/credentials" not in cluster.run_command("cluster", "rotate-authority")["directories"]
