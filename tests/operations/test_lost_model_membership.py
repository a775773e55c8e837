"""A model that no replica has does not keep a dead replica from being replaced."""

from tools.harness.cluster import find_free_address


def test_replica_joins_beside_a_dead_one_that_never_had_the_lost_model(cluster):
    cluster.add_site("north")
    cluster.kill_process("c")
    cluster.complete_run()
    model_hash = cluster.run_command("versions", "list")[1]["manifest"]["model_hash"]
    for name in ("north", "a", "b"):
        cluster.stop_process(name)
    for name in "ab":
        next((cluster.root / name / "data").rglob(model_hash)).unlink()
        cluster.start_node(name)
    cluster.wait_for_replica("a")
    node = f"d={find_free_address()}"
    cluster.run_command("cluster", "create-node", node)
    cluster.copy_node_directory("d")
    cluster.start_node("d")
    cluster.run_command("nodes", "add", node)
    cluster.wait_for_nodes(3)
