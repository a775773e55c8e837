"""Earlier epochs and old disks."""

import shutil

import pytest
from test_keys import rotate_authority
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, list_version_hashes, restore_cluster
from test_returned_decisions import has_policy

from tools.harness.cluster import wait_until


def stop_replicas(cluster):
    for name in REPLICAS:
        cluster.stop_process(name)


def reboot_with_copy(cluster, source, destination):
    for name in REPLICAS:
        cluster.lose_power(name)
    for name in REPLICAS:
        shutil.rmtree(cluster.root / name / destination, ignore_errors=True)
        shutil.copytree(cluster.root / name / source, cluster.root / name / destination)
        cluster.start_node(name)


def test_state_that_a_recovery_replaced_can_be_recovered(fleet):
    # The quorum needs both other sites, so no upload arrives after the run.
    fleet.run_command("sites", "suspend", "west")
    create_backup(fleet)
    fleet.complete_run()
    uploads = fleet.run_command("uploads", "--round", 3)
    leader = fleet.wait_for_leader()
    stop_replicas(fleet)
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")

    [archive] = (fleet.root / leader / "data").glob("consensus.replaced-*")
    stop_replicas(fleet)
    assert restore_cluster(fleet, archive)["missing_models"] == []
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    assert fleet.run_command("uploads", "--round", 3) == uploads


def test_cluster_on_reverted_disks_stops_until_a_recovery_returns_the_withdrawal(cluster):
    for name in ("north", "south"):
        cluster.add_site(name)
    cluster.wait_for_policy("south", cluster.complete_run()["released_version"])
    reboot_with_copy(cluster, "data", "snapshot")
    cluster.wait_for_nodes(3)
    cluster.stop_process("south")
    cluster.run_command("releases", "withdraw")
    cluster.wait_for_health("north", "release", lambda release: release == 2)
    reboot_with_copy(cluster, "snapshot", "data")

    wait_until(lambda: "pessimist recover" in cluster.run_process("status").stderr, "the report of the lost decision")
    for arguments in (["status"], ["audit"], ["releases", "create", 2], ["runs", "start", "--rounds", 1]):
        assert cluster.run_process(*arguments).returncode == 1
    assert cluster.run_process("audit", "--config", "site.toml", machine="north").returncode == 1
    assert not has_policy(cluster, "north")

    stop_replicas(cluster)
    restore_cluster(cluster, "a/data")
    cluster.start_agent("south")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    wait_until(lambda: not has_policy(cluster, "south"), "the withdrawal at south")
    cluster.run_command("audit")


def test_earlier_cluster_gets_no_site_that_has_reported_to_a_recovery(cluster):
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    create_backup(cluster)
    stop_replicas(cluster)
    for name in [*REPLICAS, "cluster"]:
        shutil.copytree(cluster.root / name, cluster.root / f"earlier-{name}")
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    assert cluster.run_process("recover", "--abandon").returncode == 1

    stop_replicas(cluster)
    for name in REPLICAS:
        cluster.start_node(f"earlier-{name}")
    options = ("--credentials", "earlier-cluster/operator")
    wait_until(lambda: cluster.run_process("releases", "withdraw", *options).returncode == 0, "the earlier cluster")
    assert "not a replica of this" in cluster.run_process("audit", "--config", "site.toml", machine="north").stderr
    assert has_policy(cluster, "north")


def test_each_forced_recovery_uses_new_version_numbers(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    hashes = {}
    for _ in range(2):
        cluster.stop_process("north")
        destroy_replicas(cluster, REPLICAS)
        restore_cluster(cluster)
        cluster.run_command("recover", "--force")
        cluster.start_agent("north")
        cluster.complete_run()
        for version, version_hash in list_version_hashes(cluster).items():
            assert hashes.setdefault(version, version_hash) == version_hash


def test_operator_reaches_the_cluster_after_an_abandoned_recovery(cluster):
    create_backup(cluster)
    stop_replicas(cluster)
    shutil.copytree(cluster.root / "cluster/operator", cluster.root / "earlier")
    cluster.run_command("recover", "backup")
    for name in REPLICAS:
        cluster.start_node(name)
    wait_until(lambda: cluster.run_process("runs", "list", "--credentials", "earlier").returncode == 0, "a quorum")
    if cluster.run_process("runs", "list").returncode != 0:
        pytest.fail("the operator cannot reach the cluster")

    assert "recover --abandon" in cluster.run_process("cluster", "issue", "second", "--credentials", "second").stderr
    cluster.run_command("recover", "--abandon")
    assert not list((cluster.root / "cluster").rglob("*epoch-*"))
    rotate_authority(cluster)
    assert cluster.run_command("status")["state"]["chain"]["generation"] == {"epoch": 0, "rotation": 1}


def test_node_directory_that_a_recovery_wrote_loses_no_withdrawal_on_a_new_machine(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    for name in ("north", "b"):
        cluster.stop_process(name)
    cluster.wait_for_nodes(2)
    cluster.run_command("releases", "withdraw")
    for name in "ac":
        cluster.lose_power(name)
    shutil.rmtree(cluster.root / "a")
    cluster.copy_node_directory("a")
    for name in "ab":
        cluster.start_node(name)
    for name in "ab":
        cluster.wait_for_problem(name, "awaited_replica", "waiting for c (")
    cluster.start_node("c")
    cluster.wait_for_nodes(3)
    assert cluster.run_command("status")["release"] is None
