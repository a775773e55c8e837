"""Backup, restore and the operator's override."""

import json
import shutil

import pytest
from deployment import SITES

from tools.harness.cluster import find_free_address, wait_until
from tools.harness.https import send_request

CONFIG = ("--config", "coordinator.toml")
REPLICAS = "abc"


def list_version_hashes(fleet):
    versions = fleet.run_command("versions", "list", "--limit", 1000)
    return {version["manifest"]["version"]: version["hash"] for version in versions}


def complete_run_at_all_sites(fleet, sites=SITES):
    """Returns the versions once every site has seen the last one."""
    fleet.complete_run()
    hashes = list_version_hashes(fleet)

    def has_latest_model(name):
        path = fleet.root / name / "data/latest-model.bin"
        return path.exists() and max(hashes).to_bytes(8, "little") in path.read_bytes()[:24]

    wait_until(lambda: all(map(has_latest_model, sites)), "the latest model at every site")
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
    result = fleet.run_process("audit", "--json")
    assert result.returncode == 1 and "the audit is incomplete" in result.stderr
    assert json.loads(result.stdout).items() >= {"violations": [], "unaudited_replicas": ["a"]}.items()
    fleet.run_command("audit", "--config", "site.toml", machine="north")


def test_backup_alone_restores_the_cluster_with_the_outcomes_that_sites_were_told(fleet):
    fleet.stop_process("south")
    fleet.stop_process("west")
    fleet.start_run(3)
    wait_until(lambda: fleet.run_command("uploads", "--round", 1), "a pending upload")
    create_backup(fleet)
    fleet.start_agent("south")
    fleet.start_agent("west")
    fleet.wait_for_policy("north", fleet.run_command("runs", "wait", 1)["run"]["released_version"])
    for name in REPLICAS:
        fleet.stop_process(name)
    for name in [*REPLICAS, "cluster", "task"]:
        shutil.rmtree(fleet.root / name)

    fleet.run_command("cluster", "create", "--from-backup", "backup")
    for name in REPLICAS:
        fleet.copy_node_directory(name)
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    [upload] = fleet.run_command("uploads", "--round", 1)
    assert (upload["receipt"]["site"], upload["status"], upload["version"]) == ("north", "merged", 1)
    fleet.complete_run()
    assert sorted(list_version_hashes(fleet)) == list(range(7))
    fleet.run_command("audit")
    fleet.run_command("audit", "--config", "site.toml", machine="north")
    assert (fleet.root / "backup/authority/ca-key.pem").stat().st_mode & 0o077 == 0


def test_recreated_directory_has_an_operator_that_the_backup_has_not_revoked(deployment):
    deployment.start_cluster(names="a")
    deployment.run_command("cluster", "issue", "second", "--credentials", "second")
    deployment.run_command("keys", "revoke", "operator", "operator", "--credentials", "second")
    deployment.run_command("backup", deployment.root / "backup", *CONFIG, machine="a")
    deployment.run_command("cluster", "create", "--from-backup", "backup", "--directory", "recreated")
    deployment.run_command("versions", "list", "--credentials", "recreated/operator")


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="a returned revocation removes no member")
def test_restore_removes_a_replica_that_was_revoked_after_the_backup(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    cluster.run_command("keys", "revoke", "node", "c")
    release = cluster.run_command("releases", "create", 2)["release"]["release"]
    cluster.wait_for_health("north", "release", lambda installed: installed == release)
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    for name in REPLICAS:
        shutil.rmtree(cluster.root / name)
        cluster.copy_node_directory(name)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: "node c" in cluster.run_command("keys", "list"), "the returned revocation")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    if any(node["member"] and node["member"]["name"] == "c" for node in cluster.run_command("nodes", "list")):
        pytest.fail("the revoked replica is a member")


def test_restore_keeps_a_later_revocation_and_holds_releases(fleet):
    fleet.complete_run()
    create_backup(fleet)
    fleet.stop_process("west")
    fleet.run_command("sites", "revoke", "west")
    # A restore ends by itself only if a site holds the latest model.
    complete_run_at_all_sites(fleet, ["north", "south"])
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
    path, history = "/v1/restore/history?epoch=1", {"round": 0, "release": 0}
    assert send_request(fleet.addresses["a"], fleet.root / "north/credentials", "POST", path, history).status == 409
    assert get_restore(fleet)["awaited_sites"] == SITES
    assert "3 sites have not reported" in fleet.run_process("finish-restore").stderr

    view = send_request(fleet.addresses["a"], fleet.root / "north/credentials", "POST", "/v1/poll", {}).parse_json()
    assert (view["is_restoring"], view["latest_version"], view["latest_hash"]) == (True, None, None)
    assert "a restore is in progress" in fleet.run_process("audit").stderr
    resumption = fleet.run_process("releases", "resume")
    assert resumption.returncode == 1 and "a restore is in progress" in resumption.stderr

    fleet.run_command("finish-restore", "--force")
    listed = [version["manifest"] for version in fleet.run_command("versions", "list", "--limit", 3)]
    assert [manifest["version"] for manifest in listed[:2]] == [2, 3] and listed[2]["kind"] == "restored"
    finish, restore = fleet.run_command("changes", "--limit", 2)
    assert (finish["operator"], finish["kind"]) == ("operator", "finish_restore")
    assert restore["operator"].endswith(" on node a") and restore["kind"] == "restore"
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
        wait_until(lambda: "All sites have reported, but the model" in fleet.run_process("status").stdout, "the cause")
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
    assert "neither empty nor a backup" in get_error("backup", "../task")
    assert "is not a backup" in get_error("restore", "../task")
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


def test_backup_of_another_cluster_is_not_restored(cluster):
    create_backup(cluster)
    cluster.run_command("cluster", "create", "--task", "task", "--directory", "other", "x=127.0.0.1:7400")
    result = cluster.run_process("restore", "backup", "--config", "other/nodes/x/coordinator.toml")
    assert result.returncode == 1 and "is a backup of cluster" in result.stderr
    assert not (cluster.root / "other/nodes/x/data/consensus").exists()


@pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="only the authority names a backup's cluster")
def test_backup_of_another_cluster_is_not_restored_without_its_authority(cluster):
    """Backups of release 0.2.0 have no authority."""
    create_backup(cluster)
    shutil.rmtree(cluster.root / "backup/authority")
    cluster.run_command("cluster", "create", "--task", "task", "--directory", "other", f"x={find_free_address()}")
    if cluster.run_process("restore", "backup", "--config", "other/nodes/x/coordinator.toml").returncode == 0:
        pytest.fail("another cluster's backup was restored")
