"""What a restore recovers of the history after its backup, and what a later backup keeps."""

import os
import shutil
import subprocess

import pytest
from deployment import TASK
from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_recovery import (
    CONFIG,
    REPLICAS,
    create_backup,
    destroy_replicas,
    get_restore,
    list_version_hashes,
    restore_cluster,
)

from tools.harness.cluster import wait_until


def complete_restore(cluster):
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")


def install_next_version(cluster, name="north"):
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy(name, version)
    return version


def show_policy(cluster, name):
    return cluster.run_command("policy", "show", machine=name)


@pytest.fixture
def backed_up_cluster(cluster):
    """The only site, north, runs version 3, which is the last in the backup."""
    cluster.add_site("north")
    install_next_version(cluster)
    create_backup(cluster)
    return cluster


@pytest.mark.parametrize("first_site", ["north", "south"])
def test_restore_recovers_the_versions_of_a_site_that_enrolled_after_the_backup(backed_up_cluster, first_site):
    cluster = backed_up_cluster
    cluster.stop_process("north")
    cluster.run_command("sites", "suspend", "north")
    cluster.add_site("south")
    install_next_version(cluster, "south")
    hashes = list_version_hashes(cluster)
    cluster.stop_process("south")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    # The report of north alone ends the recovery, since the backup has no other site.
    for name in sorted(["north", "south"], key=lambda name: name != first_site):
        cluster.start_agent(name)
        wait_until(lambda name=name: "returned the decisions" in cluster.read_output(name), f"the report of {name}")
        wait_until(lambda name=name: name == "south" or get_restore(cluster) is None, "the end of the recovery")
    wait_until(lambda: get_restore(cluster) is None, "the end of the recovery")
    assert cluster.get_site("north")["status"] == "suspended"
    cluster.complete_run()
    new_hashes = list_version_hashes(cluster)
    assert sorted(new_hashes) == list(range(10)) and hashes.items() <= new_hashes.items()


def test_site_that_was_offline_gets_the_withdrawal_that_the_backup_lacks(backed_up_cluster):
    cluster = backed_up_cluster
    cluster.add_site("west")
    cluster.wait_for_policy("west", 3)
    cluster.stop_process("west")
    cluster.run_command("releases", "withdraw")
    wait_until(lambda: not show_policy(cluster, "north")["has_policy"], "the withdrawal at north")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("west")
    wait_until(lambda: not show_policy(cluster, "west")["has_policy"], "the withdrawal at west")


def test_restore_recovers_the_withdrawal_that_only_a_later_site_saw(backed_up_cluster):
    cluster = backed_up_cluster
    cluster.add_site("south")
    cluster.wait_for_policy("south", 3)
    cluster.stop_process("north")
    cluster.run_command("releases", "withdraw")
    wait_until(lambda: not show_policy(cluster, "south")["has_policy"], "the withdrawal at south")
    cluster.wait_for_stored_release("south")
    cluster.stop_process("south")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: "north" not in (get_restore(cluster) or {}).get("awaited_sites", []), "the report of north")
    cluster.start_agent("south")
    wait_until(lambda: not show_policy(cluster, "north")["has_policy"], "the withdrawal at north")


def test_restored_cluster_reports_what_may_be_outdated_and_blames_no_site(backed_up_cluster):
    def is_release_withheld():
        return cluster.call_as_site("north", "POST", "/v1/poll", {}).parse_json()["is_release_withheld"]

    cluster = backed_up_cluster
    install_next_version(cluster)
    assert not is_release_withheld()
    complete_restore(cluster)
    assert "never merged" not in cluster.run_process("status").stdout
    assert is_release_withheld()
    cluster.run_command("releases", "resume")
    assert not is_release_withheld()
    cluster.complete_run()
    assert not is_release_withheld()


def test_release_whose_task_the_restore_lost_keeps_its_policy(backed_up_cluster):
    cluster = backed_up_cluster
    (cluster.root / "changed.toml").write_text(TASK.replace("max = 1000.0", "max = 900.0"))
    version = cluster.start_run(3, "--task", "changed.toml", "--wait")["released_version"]
    cluster.wait_for_policy("north", version)
    complete_restore(cluster)
    cluster.run_command("releases", "create", version)
    wait_until(lambda: show_policy(cluster, "north")["latest"]["release"] == 3, "release 3")
    assert show_policy(cluster, "north")["has_policy"]


def test_backup_is_not_replaced_by_a_cluster_that_has_only_its_manifests(backed_up_cluster):
    cluster = backed_up_cluster
    install_next_version(cluster)
    cluster.run_command("backup", "../newer", *CONFIG, machine="b")
    complete_restore(cluster)
    result = cluster.run_process("backup", "../newer", *CONFIG, machine="b")
    assert result.returncode == 1 and "that the cluster lacks" in result.stderr
    assert create_backup(cluster)["latest_version"] == 6


def test_backup_is_not_replaced_after_every_disk_has_reverted_to_a_snapshot(backed_up_cluster):
    cluster = backed_up_cluster

    def reboot_with_copy(source, destination):
        for name in REPLICAS:
            cluster.lose_power(name)
        for name in REPLICAS:
            shutil.rmtree(cluster.root / name / destination, ignore_errors=True)
            shutil.copytree(cluster.root / name / source, cluster.root / name / destination)
            cluster.start_node(name)
        cluster.wait_for_nodes(len(REPLICAS))

    cluster.stop_process("north")
    reboot_with_copy("data", "snapshot")
    cluster.run_command("releases", "withdraw")
    cluster.run_command("backup", "../newer", *CONFIG, machine="b")
    reboot_with_copy("snapshot", "data")
    result = cluster.run_process("backup", "../newer", *CONFIG, machine="b")
    assert result.returncode == 1 and "that the cluster lacks" in result.stderr


def test_wait_for_the_next_run_skips_the_lost_runs(backed_up_cluster):
    cluster = backed_up_cluster
    install_next_version(cluster)
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_process(".", "runs", "wait")
    cluster.start_agent("north")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    # The command waits for a later run if it has started after one ended.
    wait_until(lambda: cluster.complete_run() and cluster.processes["."].poll() is not None, "the end of the wait")
    assert cluster.processes["."].returncode == 0, cluster.read_output(".")


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
def test_write_protected_backup_is_not_replaced_by_one_that_holds_less(backed_up_cluster):
    cluster = backed_up_cluster
    install_next_version(cluster)
    cluster.run_command("backup", "../newer", *CONFIG, machine="b")
    complete_restore(cluster)
    (cluster.root / "newer/backup.json").chmod(0o400)
    command = ["setpriv", "--bounding-set=-dac_override", cluster.binary, "backup", "../newer", *CONFIG]
    result = subprocess.run(command, cwd=cluster.root / "b", capture_output=True, text=True)
    assert result.returncode == 1 and "that the cluster lacks" in result.stderr


@pytest.mark.parametrize("has_later_release", [False, True])
def test_site_applies_a_withdrawal_while_the_restore_waits_for_another_site(backed_up_cluster, has_later_release):
    cluster = backed_up_cluster
    cluster.prepare_site("south")
    cluster.enrol_site("south").check_returncode()
    cluster.stop_process("north")
    cluster.run_command("releases", "withdraw")
    if has_later_release:
        cluster.run_command("releases", "create", 2)
    create_backup(cluster)
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: not show_policy(cluster, "north")["has_policy"], "the withdrawal at north")
    assert "south" in get_restore(cluster)["awaited_sites"]


def test_restore_recovers_the_uploads_after_the_backup(backed_up_cluster):
    def list_uploads():
        return {name: cluster.run_command("uploads", "--site", name) for name in ("north", "south")}

    cluster = backed_up_cluster
    cluster.add_site("south")
    cluster.wait_for_policy("south", install_next_version(cluster))
    expected = list_uploads()
    assert [upload["version"] for upload in expected["north"]] == [6, 5, 4, 3, 2, 1]
    complete_restore(cluster)
    wait_until(lambda: list_uploads() == expected, "the sites' records")
    assert cluster.get_site("north")["statistics"]["merged_count"] == 6
    cluster.complete_run()
    assert list_uploads()["north"][3:] == expected["north"]
    cluster.run_command("audit")
    warnings = cluster.run_command("audit", "--config", "site.toml", machine="north")["warnings"]
    assert not any("upload of round" in warning for warning in warnings), warnings


@expect_open_bug("restore-loses-upload-lists")
def test_restore_recovers_the_upload_list_of_a_version_whose_sites_all_report(backed_up_cluster):
    install_next_version(backed_up_cluster)
    complete_restore(backed_up_cluster)
    wait_until(lambda: backed_up_cluster.get_site("north")["statistics"]["last_upload_round"] == 6, "the records")
    status, _ = backed_up_cluster.call_node("a", "/v1/versions/6/uploads", "cluster/operator")
    assert_bug_is_fixed(status == 200, f"the upload list of version 6 has the status {status}")
