"""Backup, restore and the operator's override."""

import shutil

import pytest
from deployment import SITES

from tools.harness.cluster import wait_until

CONFIG = ("--config", "coordinator.toml")
REPLICAS = "abc"


def list_version_hashes(fleet):
    versions = fleet.run_command("versions", "list", "--limit", 1000)
    return {version["manifest"]["version"]: version["hash"] for version in versions}


def complete_run_at_all_sites(fleet):
    """Returns the versions once every site has seen the last one."""
    fleet.complete_run()
    hashes = list_version_hashes(fleet)

    def has_latest_model(name):
        path = fleet.root / name / "data/latest-model.bin"
        return path.exists() and max(hashes).to_bytes(8, "little") in path.read_bytes()[:24]

    wait_until(lambda: all(map(has_latest_model, SITES)), "the latest model at every site")
    return hashes


def create_backup(fleet):
    return fleet.run_command("backup", fleet.root / "backup", *CONFIG, machine="b")


def destroy_replicas(fleet, names):
    for name in names:
        fleet.stop_process(name)
        shutil.rmtree(fleet.root / name / "data")


def restore_cluster(fleet):
    summary = fleet.run_command("restore", fleet.root / "backup", *CONFIG, machine="a")
    for name in REPLICAS:
        fleet.start_node(name, "--bootstrap")
    fleet.wait_for_nodes(3)
    return summary


def get_restore(fleet):
    return fleet.run_command("status")["state"]["restore"]


def test_restore_recovers_newer_versions_from_the_sites(fleet):
    fleet.complete_run()
    assert create_backup(fleet)["latest_version"] == 3
    fleet.complete_run()
    models = {version["manifest"]["model_hash"] for version in fleet.run_command("versions", "list")}
    assert create_backup(fleet) == {"epoch": 0, "latest_version": 6, "model_count": len(models), "missing_models": []}
    assert models <= {path.name for path in (fleet.root / "backup/blobs/versions").iterdir()}
    hashes = complete_run_at_all_sites(fleet)
    destroy_replicas(fleet, REPLICAS)

    summary = restore_cluster(fleet)
    assert (summary["latest_version"], summary["missing_models"]) == (6, []) and summary["epoch"] > 0
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    assert list_version_hashes(fleet) == hashes

    fleet.complete_run()
    new_hashes = list_version_hashes(fleet)
    assert sorted(new_hashes) == list(range(13)) and hashes.items() <= new_hashes.items()
    # The restored replica was the only one with the old models, so this shows that the others copied them.
    fleet.stop_process("a")
    fleet.run_command("versions", "export", 2, "old.onnx")
    fleet.run_command("audit")
    fleet.run_command("audit", "--config", "site.toml", machine="north")


def test_restore_keeps_a_later_revocation_and_holds_releases(fleet):
    fleet.complete_run()
    create_backup(fleet)
    fleet.stop_process("west")
    fleet.run_command("sites", "revoke", "west")
    fleet.complete_run()
    destroy_replicas(fleet, REPLICAS)

    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    assert fleet.get_site("west")["status"] == "revoked"
    assert "The cluster was restored" in fleet.run_process("status").stdout
    assert fleet.complete_run()["release_outcome"] == "held"


def test_forced_restore_skips_the_numbers_that_silent_sites_have_seen(fleet):
    fleet.complete_run()
    create_backup(fleet)
    lost_hashes = complete_run_at_all_sites(fleet)
    for name in SITES:
        fleet.stop_process(name)
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    assert get_restore(fleet)["awaited_sites"] == SITES
    assert "3 sites have not reported" in fleet.run_process("finish-restore").stderr

    fleet.run_command("finish-restore", "--force")
    for name in SITES:
        fleet.start_agent(name)
    fleet.complete_run()
    new_versions = [version for version in list_version_hashes(fleet) if version > 3]
    assert len(new_versions) == 4 and min(new_versions) > max(lost_hashes)
    fleet.run_command("audit")


def test_override_continues_from_the_last_replica(fleet):
    hashes = complete_run_at_all_sites(fleet)
    fleet.stop_process("c")
    fleet.wait_for_nodes(2)
    fleet.run_command("status")
    assert "leads a working cluster" in fleet.run_process("override-quorum", *CONFIG, machine="c").stderr
    destroy_replicas(fleet, "ab")

    fleet.run_command("override-quorum", *CONFIG, machine="c")
    for name in REPLICAS:
        fleet.start_node(name, "--bootstrap")
    fleet.wait_for_nodes(3)
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    fleet.complete_run()
    new_hashes = list_version_hashes(fleet)
    assert sorted(new_hashes) == list(range(7)) and hashes.items() <= new_hashes.items()
    fleet.run_command("audit")


@pytest.mark.parametrize("holder", ["sites", "returning replica", None])
def test_override_continues_although_the_last_replica_lacks_the_latest_model(fleet, holder):
    hashes = complete_run_at_all_sites(fleet)
    model_hash = fleet.run_command("status")["latest_version"]["manifest"]["model_hash"]
    model_path = f"data/blobs/versions/{model_hash}"
    wait_until((fleet.root / "b" / model_path).exists, "the latest model on replica b")
    for name in SITES:
        fleet.stop_process(name)
        if holder != "sites":
            shutil.rmtree(fleet.root / name / "data")
    fleet.stop_process("c")
    fleet.stop_process("b")
    destroy_replicas(fleet, "a")
    if holder != "returning replica":
        shutil.rmtree(fleet.root / "b/data")
    (fleet.root / "c" / model_path).unlink(missing_ok=True)

    fleet.run_command("override-quorum", *CONFIG, machine="c")
    for name in REPLICAS:
        fleet.start_node(name)
    for name in SITES:
        fleet.start_agent(name)
    fleet.wait_for_nodes(3)
    if holder is None:
        wait_until(lambda: "has not been recovered" in fleet.run_process("finish-restore").stderr, "the lost model")
        fleet.run_command("finish-restore", "--force")
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    fleet.complete_run()
    new_hashes = list_version_hashes(fleet)
    assert hashes.items() <= new_hashes.items() and (sorted(new_hashes) == list(range(7))) == bool(holder)


def test_backup_is_never_replaced_by_an_unrelated_history(fleet):
    fleet.complete_run()
    create_backup(fleet)
    destroy_replicas(fleet, REPLICAS)
    for name in REPLICAS:
        (fleet.root / name / "credentials/joined.txt").unlink(missing_ok=True)
        fleet.start_node(name, "--bootstrap")
    fleet.wait_for_nodes(3)
    result = fleet.run_process("backup", fleet.root / "backup", *CONFIG, machine="b")
    assert result.returncode != 0 and "has a version 3 that the cluster lacks" in result.stderr

    for name in REPLICAS:
        fleet.stop_process(name)
    assert restore_cluster(fleet)["latest_version"] == 3
    assert sorted(list_version_hashes(fleet)) == [0, 1, 2, 3]


def test_invalid_directories_are_refused_and_change_nothing(cluster):
    def get_error(*arguments):
        result = cluster.run_process(*arguments, *CONFIG, machine="a")
        assert result.returncode == 1
        return result.stderr

    assert "neither empty nor a backup" in get_error("backup", "data")
    assert "neither empty nor a backup" in get_error("backup", "task")
    assert "is not a backup" in get_error("restore", "task")
    create_backup(cluster)
    assert "a running replica uses" in get_error("restore", "../backup")

    for name in REPLICAS:
        cluster.stop_process(name)
    assert "no replica is running" in get_error("backup", "../backup")
    ledger_path = cluster.root / "backup/ledger.redb"
    ledger_path.write_bytes(ledger_path.read_bytes()[:5000])
    assert "corrupt" in get_error("restore", "../backup")
    for name in REPLICAS:
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    assert cluster.run_command("status")["state"]["epoch"] == 0
