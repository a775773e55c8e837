"""A new node may start before `nodes add`."""

from tools.harness.cluster import find_free_address


def test_node_that_has_waited_for_its_admission_reports_no_discarded_state(cluster):
    address = cluster.addresses["d"] = find_free_address()
    cluster.run_command("cluster", "create-node", f"d={address}", "--task", "task")
    cluster.copy_node_directory("d")
    cluster.start_node("d")
    cluster.wait_for_problem("d", "not_joined", "removed from the cluster")
    cluster.run_command("nodes", "add", f"d={address}")
    cluster.wait_for_nodes(4)
    assert "discarding" not in cluster.read_output("d")
