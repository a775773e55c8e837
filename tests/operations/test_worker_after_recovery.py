"""A worker joins a recovered cluster under its earlier name."""

import shutil

from test_recovery import REPLICAS, create_backup, destroy_replicas, restore_cluster

from tools.harness.cluster import find_free_address


def add_worker(cluster):
    address = cluster.addresses.setdefault("w", find_free_address())
    cluster.run_command("cluster", "create-node", f"w={address}", "--worker")
    if (cluster.root / "w").exists():
        shutil.copytree(cluster.root / "cluster/nodes/w", cluster.root / "w", dirs_exist_ok=True)
    else:
        cluster.copy_node_directory("w")
    cluster.start_node("w")
    cluster.run_command("nodes", "add", f"w={address}", "--worker")
    cluster.wait_for_replica("w")


def test_worker_keeps_its_name_after_a_recovery(cluster):
    add_worker(cluster)
    arguments = ("cluster", "create-node", f"w={cluster.addresses['w']}", "--worker")
    assert "exists; choose another name" in cluster.run_process(*arguments).stderr
    create_backup(cluster)
    cluster.stop_process("w")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.run_command("recover", "--force")
    add_worker(cluster)
    assert cluster.run_command("audit")["violations"] == []
    assert "exists; choose another name" in cluster.run_process(*arguments).stderr
