"""No source of a recovery is assumed to be complete."""

import json
import shutil

import pytest
from deployment import SITES
from test_archive import create_directory_url, destroy_machines, get_error, start_fleet, wait_for_archive
from test_epochs import stop_replicas
from test_recovery import (
    CONFIG,
    REPLICAS,
    complete_run_at_all_sites,
    create_backup,
    destroy_replicas,
    get_restore,
    list_version_hashes,
    restore_cluster,
)

from tools.harness.cluster import find_free_address, wait_until


@pytest.fixture
def url(deployment):
    return create_directory_url(deployment)


@pytest.fixture
def archived_fleet(deployment, url):
    start_fleet(deployment, url).complete_run()
    return deployment


def wait_for_recovery_end(fleet):
    wait_until(lambda: get_restore(fleet) is None, "the end of the recovery")


def list_models(fleet):
    return {version["manifest"]["model_hash"] for version in fleet.run_command("versions", "list")}


def list_blobs(directory):
    return {path.name for path in (directory / "data/blobs/versions").iterdir()}


@pytest.mark.parametrize("is_detached", [False, True])
def test_recovery_writes_every_file_of_the_archive_to_every_replica(archived_fleet, url, is_detached):
    fleet, models = archived_fleet, list_models(archived_fleet)
    if is_detached:
        fleet.run_command("archive", "detach")
    destroy_machines(fleet)
    fleet.run_command("recover", url)
    assert all(list_blobs(fleet.root / "cluster/nodes" / name) > models for name in REPLICAS)


def test_detachment_first_fetches_the_files_that_only_the_archive_has(archived_fleet):
    fleet = archived_fleet
    model = fleet.run_command("versions", "list")[2]["manifest"]["model_hash"]
    wait_until(lambda: all(model in list_blobs(fleet.root / name) for name in REPLICAS), "a copy on every replica")
    for name in REPLICAS:
        (fleet.root / name / "data/blobs/versions" / model).unlink()
    fleet.run_command("archive", "detach")
    assert sum(model in list_blobs(fleet.root / name) for name in REPLICAS) >= 2


@pytest.mark.parametrize("is_late", [False, True])
def test_surviving_replica_returns_what_an_unreachable_archive_lacks(archived_fleet, url, is_late):
    fleet = archived_fleet
    for name in SITES:
        fleet.stop_process(name)
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    wait_for_archive(fleet, False)
    fleet.run_command("releases", "withdraw")
    fleet.run_command("sites", "revoke", "west")
    fleet.wait_for_replica("c")
    destroy_replicas(fleet, "ab")
    fleet.stop_process("c")
    (fleet.root / "unmounted").rename(fleet.root / "archive")

    restore_cluster(fleet, url)
    if is_late:
        fleet.stop_process("c")
        fleet.wait_for_nodes(2)
        fleet.run_command("recover", "--force")
        fleet.start_node("c")
        wait_until(lambda: fleet.get_site("west")["status"] == "revoked", "the offer of c")
    else:
        for name in SITES[:2]:
            fleet.start_agent(name)
        wait_for_recovery_end(fleet)
    assert fleet.get_site("west")["status"] == "revoked"
    assert fleet.run_command("releases", "list")[0]["is_withdrawal"]


@pytest.mark.parametrize("has_active_run", [False, True])
def test_numbers_continue_beside_a_silent_site_only_if_no_run_was_active(archived_fleet, url, has_active_run):
    fleet = archived_fleet
    for name in SITES:
        fleet.stop_process(name)
    if has_active_run:
        fleet.start_run(1)
    destroy_machines(fleet)
    if not has_active_run:
        # A repeated command changes nothing.
        fleet.run_command("recover", url)
    restore_cluster(fleet, url, "--wait", "1s")
    for name in SITES[:2]:
        fleet.start_agent(name)
    wait_for_recovery_end(fleet)
    assert max(list_version_hashes(fleet)) == (1_000_000 if has_active_run else 3)


@pytest.mark.parametrize("is_root_current", [False, True])
def test_abandoned_epoch_does_not_hide_the_archived_history(archived_fleet, url, is_root_current):
    fleet = archived_fleet
    create_backup(fleet)
    stop_replicas(fleet)
    shutil.copytree(fleet.root / "cluster/root", fleet.root / "safe/root")
    fleet.run_command("recover", "backup", *[f"{name}={find_free_address()}" for name in "xyz"])
    for name in "xyz":
        fleet.copy_node_directory(name)
        fleet.start_node(name)
    wait_until(lambda: list(fleet.root.glob("archive/*/epoch-1/segments/0*[0-9]")), "a segment of epoch 1")
    for name in "xyz":
        fleet.stop_process(name)
    for name in REPLICAS:
        fleet.start_node(name)
    wait_until(lambda: fleet.run_process("recover", "--abandon").returncode == 0, "the abandonment")
    fleet.complete_run()
    wait_for_archive(fleet, True)
    destroy_machines(fleet)

    summary = fleet.run_command("recover", url, "--directory", "cluster" if is_root_current else "safe")
    assert (summary["epoch"], summary["latest_version"], summary["missing_models"]) == (2, 6, [])


def test_recovery_from_a_backup_uses_a_new_archive_key_and_the_files_of_the_earlier_one(archived_fleet, url):
    fleet, models = archived_fleet, list_models(archived_fleet)
    [earlier_attachment] = [path.parent for path in fleet.root.glob("archive/*/key")]
    create_backup(fleet)
    destroy_machines(fleet)
    next((fleet.root / "backup/blobs/encrypted").glob(f"{min(models)}-*")).unlink()

    assert restore_cluster(fleet)["missing_models"] == []
    # Until its end, the earlier epoch can have later changes than the backup.
    wait_for_recovery_end(fleet)
    wait_for_archive(fleet, True)
    assert not (earlier_attachment / "epoch-1").exists()
    assert fleet.run_command("recover", url, "--verify")["epoch"] == 1


def test_backup_keeps_records_that_are_no_decisions(fleet):
    create_backup(fleet)
    fleet.run_command("sites", "tag", "north", "--add", "pilot")
    backup_arguments = ("backup", fleet.root / "later", *CONFIG)
    fleet.run_command(*backup_arguments, machine="a")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_for_recovery_end(fleet)

    assert "does not continue" in fleet.run_process(*backup_arguments, machine="a").stderr
    assert json.loads((fleet.root / "later/backup.json").read_text())["position"]["epoch"] == 0
    assert create_backup(fleet)["epoch"] == 1


def test_replaced_state_of_another_cluster_is_refused(cluster):
    stop_replicas(cluster)
    (cluster.root / "a/data/consensus").rename(cluster.root / "a/data/consensus.replaced-1")
    cluster.run_command("cluster", "create", f"x={find_free_address()}", "--directory", "other")
    assert "is of cluster" in get_error(cluster, "recover", "a/data/consensus.replaced-1", "--directory", "other")


def test_recovery_keeps_the_zones(cluster):
    create_backup(cluster)
    stop_replicas(cluster)
    path = cluster.root / "cluster/nodes/a/coordinator.toml"
    path.write_text(f'zone = "east"\n{path.read_text()}')
    cluster.run_command("recover", "backup")
    assert 'zone = "east"' in path.read_text()


def test_only_the_models_that_a_recovery_lost_are_excused(fleet):
    complete_run_at_all_sites(fleet)
    models = [version["manifest"]["model_hash"] for version in fleet.run_command("versions", "list")]
    create_backup(fleet)
    destroy_replicas(fleet, REPLICAS)
    next((fleet.root / "backup/blobs/encrypted").glob(f"{models[1]}-*")).unlink()
    (fleet.root / "backup/backup.json").write_text("")
    restore_cluster(fleet)
    wait_for_recovery_end(fleet)
    assert len(fleet.run_command("audit")["warnings"]) == 1
    fleet.run_command("backup", fleet.root / "second", *CONFIG, machine="a")
    fleet.run_command("recover", "second", "--verify")

    stop_replicas(fleet)
    for name in REPLICAS:
        (fleet.root / name / "data/blobs/versions" / models[2]).unlink()
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    assert len(json.loads(fleet.run_process("audit", "--json").stdout)["violations"]) == 1
    assert "no replica supplied 1" in fleet.run_process("backup", fleet.root / "third", *CONFIG, machine="a").stderr


def test_disk_without_a_later_decision_leaves_the_archive_complete(archived_fleet, url):
    fleet = archived_fleet
    for name in SITES:
        fleet.stop_process(name)
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    wait_for_archive(fleet, False)
    fleet.wait_for_replica("a")
    fleet.stop_process("a")
    destroy_replicas(fleet, "bc")
    (fleet.root / "unmounted").rename(fleet.root / "archive")
    restore_cluster(fleet, url, "--other-disk", "a/data", "--wait", "1s")
    for name in SITES[:2]:
        fleet.start_agent(name)
    wait_for_recovery_end(fleet)
    assert max(list_version_hashes(fleet)) == 3


def test_only_damage_to_the_latest_attachment_fails_a_recovery(archived_fleet, url):
    fleet = archived_fleet
    fleet.run_command("archive", "detach")
    fleet.run_command("archive", "attach", url)
    stop_replicas(fleet)
    earlier_path, latest_path = sorted(fleet.root.glob("archive/*/key"))
    earlier_path.write_text("damaged")
    assert fleet.run_command("recover", url, "--verify")["latest_version"] == 3
    latest_path.write_text("damaged")
    assert "cannot decrypt the key" in get_error(fleet, "recover", url, "--verify")
