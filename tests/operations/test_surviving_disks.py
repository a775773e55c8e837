"""A recovery beside several surviving disks."""

import shutil

import pytest
from test_keys import rotate_authority
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, list_version_hashes, restore_cluster

from tools.harness.cluster import wait_until


def revoke_without_replica_a(cluster):
    cluster.stop_process("a")
    cluster.wait_for_nodes(2)
    cluster.run_command("keys", "revoke", "monitor", "monitor")
    cluster.stop_process("b")
    destroy_replicas(cluster, "c")


@pytest.mark.parametrize("options", [["--other-disk", "b/data"], []])
def test_recovery_from_a_lagging_disk_keeps_the_revocation_on_another(cluster, options):
    revoke_without_replica_a(cluster)
    restore_cluster(cluster, "a/data", *options)
    cluster.run_command("recover", "--force")
    assert cluster.run_command("keys", "list") == ["monitor monitor"]


def test_recovery_waits_for_a_silent_replica_with_the_only_copy_of_a_revocation(cluster):
    revoke_without_replica_a(cluster)
    restore_cluster(cluster, "a/data")
    cluster.stop_process("b")
    cluster.wait_for_nodes(2)
    assert "start or remove the silent one" in cluster.run_process("recover", "--force").stderr
    cluster.start_node("b")
    cluster.wait_for_nodes(3)
    cluster.run_command("recover", "--force")
    assert cluster.run_command("keys", "list") == ["monitor monitor"]


def test_recovery_ends_after_the_removal_of_a_silent_replica(cluster):
    revoke_without_replica_a(cluster)
    restore_cluster(cluster, "a/data")
    cluster.stop_process("c")
    cluster.wait_for_nodes(2)
    cluster.run_command("nodes", "remove", "c")
    cluster.run_command("recover", "--force")
    assert cluster.run_command("keys", "list") == ["monitor monitor"]


def test_repeated_recovery_keeps_the_revocations_of_both_earlier_epochs(cluster):
    create_backup(cluster)
    revoke_without_replica_a(cluster)
    restore_cluster(cluster)
    cluster.run_command("keys", "revoke", "monitor", "second")
    for name in REPLICAS:
        cluster.stop_process(name)
    restore_cluster(cluster)
    cluster.run_command("recover", "--force")
    assert sorted(cluster.run_command("keys", "list")) == ["monitor monitor", "monitor second"]


def test_recovery_keeps_the_versions_models_and_site_revocation_of_a_replaced_state(cluster):
    for name in ("north", "south"):
        cluster.add_site(name)
    cluster.stop_process("a")
    cluster.wait_for_nodes(2)
    cluster.complete_run()
    for name in ("north", "south"):
        cluster.stop_process(name)
    cluster.run_command("sites", "revoke", "south")
    hashes, releases = list_version_hashes(cluster), cluster.run_command("releases", "list")
    cluster.stop_process("b")
    destroy_replicas(cluster, "c")
    restore_cluster(cluster, "a/data")
    cluster.run_command("recover", "--force")
    assert hashes.items() <= list_version_hashes(cluster).items()
    assert cluster.run_command("releases", "list") == releases
    assert cluster.get_site("south")["status"] == "revoked"
    models = {version["manifest"]["model_hash"] for version in cluster.run_command("versions", "list")}
    assert create_backup(cluster)["model_count"] == len(models) > 1


@pytest.mark.parametrize("is_rotated", [False, True])
def test_longer_fork_on_a_disk_adds_only_its_revocations_and_none_after_a_rotation(cluster, is_rotated):
    for name in REPLICAS:
        cluster.stop_process(name)
    for name in REPLICAS:
        shutil.copytree(cluster.root / name, cluster.root / f"fork-{name}")
        cluster.start_node(f"fork-{name}")
    cluster.wait_for_nodes(3)
    for number in range(5):
        cluster.run_command("keys", "revoke", "monitor", f"fork-{number}")
    cluster.start_run(1)
    cluster.wait_for_replica("b")
    for name in REPLICAS:
        cluster.stop_process(f"fork-{name}")
        cluster.lose_power(name)
    for name in REPLICAS:
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    cluster.run_command("keys", "revoke", "monitor", "source")
    if is_rotated:
        rotate_authority(cluster)
    create_backup(cluster)
    destroy_replicas(cluster, REPLICAS)
    shutil.copytree(cluster.root / "fork-b/data", cluster.root / "b/data")
    restore_cluster(cluster)
    cluster.run_command("recover", "--force")
    expected = [] if is_rotated else [f"monitor fork-{number}" for number in range(5)]
    assert sorted(cluster.run_command("keys", "list")) == [*expected, "monitor source"]
    assert cluster.run_command("runs", "list") == []


def get_term(cluster):
    return max(node["health"]["term"] for node in cluster.run_command("nodes", "list") if node["health"])


def test_log_of_a_later_term_replaces_the_longer_tail_of_the_source(cluster):
    """To a recovery, the fork is the same as the uncommitted tail of a deposed leader."""
    for name in REPLICAS:
        cluster.stop_process(name)
    for name in REPLICAS:
        shutil.copytree(cluster.root / name, cluster.root / f"fork-{name}")
        cluster.start_node(f"fork-{name}")
    cluster.wait_for_nodes(3)
    for number in range(5):
        cluster.run_command("keys", "revoke", "monitor", f"fork-{number}")
    cluster.stop_process("fork-a")
    cluster.wait_for_nodes(2)
    fork_term = get_term(cluster)
    for name in ("b", "c"):
        cluster.stop_process(f"fork-{name}")
    for name in REPLICAS:
        cluster.lose_power(name)
    for name in REPLICAS:
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    while get_term(cluster) <= fork_term:
        for name in REPLICAS:
            cluster.restart_node(name)
        cluster.wait_for_nodes(3)
    cluster.start_run(1)
    for name in ("b", "c"):
        cluster.stop_process(name)
    destroy_replicas(cluster, "a")
    restore_cluster(cluster, "fork-a/data")
    cluster.run_command("recover", "--force")
    assert [run["run"] for run in cluster.run_command("runs", "list")] == [1]


def test_replaced_state_of_another_cluster_adds_nothing(cluster):
    cluster.run_command("keys", "revoke", "monitor", "foreign")
    for name in REPLICAS:
        cluster.stop_process(name)
        cluster.lose_power(name)
    for name in [*REPLICAS, "cluster"]:
        (cluster.root / name).rename(cluster.root / f"foreign-{name}")
    cluster.start_cluster()
    create_backup(cluster)
    destroy_replicas(cluster, REPLICAS)
    shutil.copytree(cluster.root / "foreign-b/data", cluster.root / "b/data")
    restore_cluster(cluster)
    cluster.run_command("recover", "--force")
    assert cluster.run_command("keys", "list") == []


def test_production_continues_if_the_disk_lacks_its_model_from_before_an_experiment(cluster):
    cluster.add_site("north")
    cluster.complete_run(1)
    cluster.run_command("releases", "hold")
    cluster.complete_run(1)
    cluster.start_run(1, "--experiment", "trial", "--wait")
    cluster.stop_process("north")
    model_hash = cluster.run_command("versions", "show", 2)["manifest"]["model_hash"]
    cluster.stop_process("a")
    destroy_replicas(cluster, "bc")
    (cluster.root / "a/data/blobs/versions" / model_hash).unlink(missing_ok=True)
    restore_cluster(cluster, "a/data")
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    cluster.complete_run(1)


def test_old_disks_of_a_later_term_replace_no_version_that_a_site_has_too(cluster):
    cluster.add_site("north")
    for name in REPLICAS:
        cluster.stop_process(name)
    for name in REPLICAS:
        shutil.copytree(cluster.root / name / "data", cluster.root / f"old-{name}")
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    cluster.wait_for_policy("north", cluster.complete_run(1)["released_version"])
    cluster.stop_process("north")
    hashes, term = list_version_hashes(cluster), get_term(cluster)
    for name in REPLICAS:
        cluster.lose_power(name)
    for name in REPLICAS:
        (cluster.root / name / "data").rename(cluster.root / f"current-{name}")
        (cluster.root / f"old-{name}").rename(cluster.root / name / "data")
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    while get_term(cluster) <= term + 1:
        for name in REPLICAS:
            cluster.restart_node(name)
        cluster.wait_for_nodes(3)
    cluster.run_command("releases", "hold")
    for name in REPLICAS:
        cluster.stop_process(name)
    restore_cluster(cluster, "current-a", "--other-disk", "current-b")
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    assert hashes.items() <= list_version_hashes(cluster).items()
