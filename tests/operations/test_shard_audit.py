"""`audit` compares a shard's ledger, although a shard serves no other request of an administrator."""

from tools.harness.cluster import find_free_address


def test_audit_of_a_healthy_cluster_with_a_shard_has_no_warning(cluster):
    address = cluster.addresses["s"] = find_free_address()
    cluster.run_command("cluster", "create-node", f"s={address}", "--shard")
    cluster.copy_node_directory("s")
    cluster.start_node("s")
    cluster.run_command("nodes", "add", f"s={address}", "--shard")
    cluster.wait_for_replica("s")
    assert cluster.run_command("audit")["warnings"] == []
