"""A reboot beside a silent replica, without an archive."""

import shutil

import pytest


@pytest.mark.parametrize("is_disk_old", [False, True])
def test_rebooted_majority_waits_for_the_silent_replica_and_loses_nothing(cluster, is_disk_old):
    data_directory, copy_directory = cluster.root / "a/data", cluster.root / "copy"
    cluster.add_site("north")
    cluster.stop_process("a")
    shutil.copytree(data_directory, copy_directory)
    cluster.start_node("a")
    cluster.wait_for_nodes(3)
    cluster.stop_process("b")
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", version)
    for name in "ca":
        cluster.lose_power(name)
    if is_disk_old:
        shutil.rmtree(data_directory)
        copy_directory.rename(data_directory)
    cluster.start_node("b")
    cluster.wait_for_problem("b", "awaited_replica")
    cluster.start_node("a")
    assert "pessimist recover" in cluster.wait_for_problem("a", "awaited_replica")
    assert cluster.run_process("status").returncode == 1
    cluster.start_node("c")
    cluster.wait_for_nodes(3)
    assert cluster.run_command("status")["release"]["version"] == version
