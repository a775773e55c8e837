"""`pessimist backup` and `pessimist recover`."""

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


def restore_cluster(fleet, source="backup", *arguments):
    summary = fleet.recover_cluster(source, *arguments)
    for name in REPLICAS:
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    return summary


def find_backup_blob(directory, blob_hash):
    [path] = directory.glob(f"blobs/encrypted/{blob_hash}-*")
    return path


def get_restore(fleet):
    return fleet.run_command("status")["state"]["restore"]


def test_restore_recovers_newer_versions_from_the_sites(fleet):
    fleet.complete_run()
    assert create_backup(fleet)["latest_version"] == 3
    fleet.complete_run()
    models = {version["manifest"]["model_hash"] for version in fleet.run_command("versions", "list")}
    expected = {"epoch": 0, "latest_version": 6, "model_count": len(models), "missing_models": [], "is_encrypted": True}
    assert create_backup(fleet) == expected
    assert all(find_backup_blob(fleet.root / "backup", model) for model in models)
    hashes = complete_run_at_all_sites(fleet)
    destroy_replicas(fleet, REPLICAS)

    summary = restore_cluster(fleet)
    assert (summary["latest_version"], summary["missing_models"]) == (6, []) and summary["epoch"] > 0
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    assert list_version_hashes(fleet) == hashes

    fleet.complete_run()
    new_hashes = list_version_hashes(fleet)
    assert sorted(new_hashes) == list(range(13)) and hashes.items() <= new_hashes.items()
    fleet.stop_process("a")
    fleet.run_command("versions", "export", 2, "old.onnx")
    result = fleet.run_process("audit", "--json")
    assert result.returncode == 1 and "the audit is incomplete" in result.stderr
    assert json.loads(result.stdout).items() >= {"violations": [], "unaudited_replicas": ["a"]}.items()
    fleet.run_command("audit", "--config", "site.toml", machine="north")


def test_backup_and_root_restore_the_cluster_with_the_outcomes_that_sites_were_told(fleet):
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
    (fleet.root / "cluster/root").rename(fleet.root / "safe")
    for name in [*REPLICAS, "cluster", "task"]:
        shutil.rmtree(fleet.root / name)

    assert "backup-key.txt" in fleet.run_process("recover", "backup").stderr
    shutil.copytree(fleet.root / "safe", fleet.root / "cluster/root")
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    # The other sites return their later uploads for that round too.
    [upload] = [upload for upload in fleet.run_command("uploads", "--round", 1) if upload["receipt"]["site"] == "north"]
    assert (upload["status"], upload["version"]) == ("merged", 1)
    fleet.complete_run()
    assert sorted(list_version_hashes(fleet)) == list(range(7))
    fleet.run_command("audit")
    fleet.run_command("audit", "--config", "site.toml", machine="north")


def test_recreated_directory_has_an_operator_that_the_backup_has_not_revoked(deployment):
    deployment.start_cluster(names="a")
    deployment.run_command("cluster", "issue", "second", "--credentials", "second")
    deployment.run_command("keys", "revoke", "operator", "operator", "--credentials", "second")
    deployment.run_command("backup", deployment.root / "backup", *CONFIG, machine="a")
    deployment.stop_process("a")
    deployment.recover_cluster("backup")
    deployment.start_node("a", "--sole-replica")
    deployment.wait_for_nodes(1)
    deployment.run_command("versions", "list")


def test_restore_removes_a_replica_that_was_revoked_after_the_backup(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    # `recover` would refuse a replica whose revocation the cluster directory stores.
    cluster.run_command("cluster", "issue", "alice", "--credentials", "alice")
    cluster.run_command("keys", "revoke", "node", "c", "--credentials", "alice")
    release = cluster.run_command("releases", "create", 2)["release"]["release"]
    cluster.wait_for_health("north", "release", lambda installed: installed == release)
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.start_agent("north")
    wait_until(lambda: "node c" in cluster.run_command("keys", "list"), "the returned revocation")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    wait_until(lambda: len(cluster.run_command("nodes", "list")) == 2, "the removal of the revoked replica")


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
    path, report = "/v1/recovery/reports", {"epoch": 9, "history": {"round": 0, "release": 0}}
    assert fleet.call_as_site("north", "POST", path, report).status == 409
    assert get_restore(fleet)["awaited_sites"] == SITES
    finish = send_request(
        fleet.addresses["a"], fleet.root / "cluster/operator", "POST", "/v1/restore/finish", {"force": False}
    )
    assert finish.status == 409

    view = fleet.call_as_site("north", "POST", "/v1/poll", {}).parse_json()
    assert (view["is_restoring"], view["latest_version"], view["latest_hash"]) == (True, None, None)
    assert "a recovery is in progress" in fleet.run_process("audit").stderr
    resumption = fleet.run_process("releases", "resume")
    assert resumption.returncode == 1 and "a recovery is in progress" in resumption.stderr

    fleet.run_command("recover", "--force")
    listed = [version["manifest"] for version in fleet.run_command("versions", "list", "--limit", 3)]
    assert [manifest["version"] for manifest in listed[:2]] == [2, 3] and listed[2]["kind"] == "restored"
    finish, restore = fleet.run_command("changes", "--limit", 2)
    assert (finish["operator"], finish["kind"]) == ("operator", "finish_restore")
    assert restore["operator"].endswith(" with the root key") and restore["kind"] == "restore"
    for name in SITES:
        fleet.start_agent(name)
    fleet.complete_run()
    new_versions = [version for version in list_version_hashes(fleet) if version > 3]
    assert len(new_versions) == 4 and min(new_versions) > max(lost_hashes)
    fleet.run_command("audit")


def test_recovery_continues_from_the_last_replica_without_its_merge_state(fleet):
    hashes = complete_run_at_all_sites(fleet)
    merge_state = fleet.run_command("status")["state"]["merge_state"]
    fleet.stop_process("c")
    fleet.wait_for_nodes(2)
    fleet.run_command("status")
    assert "the cluster is working" in fleet.run_process("recover", "c/data").stderr
    destroy_replicas(fleet, "ab")
    (fleet.root / "c/data/blobs/versions" / merge_state).unlink(missing_ok=True)

    restore_cluster(fleet, "c/data")
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    fleet.complete_run()
    new_hashes = list_version_hashes(fleet)
    assert sorted(new_hashes) == list(range(7)) and hashes.items() <= new_hashes.items()
    fleet.run_command("audit")


@pytest.mark.parametrize("holder", ["sites", "returning replica", None])
def test_recovery_continues_although_the_last_replica_lacks_the_latest_model(fleet, holder):
    hashes = complete_run_at_all_sites(fleet)
    model_hash = fleet.run_command("status")["latest_version"]["manifest"]["model_hash"]
    model_path = f"data/blobs/versions/{model_hash}"
    wait_until((fleet.root / "b" / model_path).exists, "the latest model on replica b")
    fleet.wait_for_replica("c")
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

    restore_cluster(fleet, "c/data", "--wait", "1h" if holder else "2s")
    for name in SITES:
        fleet.start_agent(name)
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
    assert result.returncode != 0 and "that the cluster lacks" in result.stderr

    for name in REPLICAS:
        fleet.stop_process(name)
    assert restore_cluster(fleet)["latest_version"] == 3
    assert sorted(list_version_hashes(fleet)) == [0, 1, 2, 3]


def test_invalid_directories_are_refused_and_change_nothing(cluster):
    def get_error(*arguments, machine="."):
        result = cluster.run_process(*arguments, machine=machine)
        assert result.returncode in (1, 2)
        return result.stderr

    assert "neither empty nor a backup" in get_error("backup", "data", *CONFIG, machine="a")
    assert "neither empty nor a backup" in get_error("backup", "../task", *CONFIG, machine="a")
    assert "it is a URL" in get_error("backup", "s3://bucket/backup", *CONFIG, machine="a")
    assert not (cluster.root / "a/s3:").exists()
    assert "neither a backup" in get_error("recover", "task")
    create_backup(cluster)
    assert "`pessimist recover` restores a cluster" in get_error("restore", "../backup", *CONFIG, machine="a")
    assert "the cluster is working" in get_error("recover", "backup")
    assert "a running replica or backup uses" in get_error("recover", "a/data")

    for name in REPLICAS:
        cluster.stop_process(name)
    assert "no replica is running" in get_error("backup", "../backup", *CONFIG, machine="a")
    ledger_path = cluster.root / "backup/ledger.encrypted"
    ledger_path.write_bytes(ledger_path.read_bytes()[:5000])
    assert "damaged" in get_error("recover", "backup")
    for name in REPLICAS:
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    assert cluster.run_command("status")["state"]["epoch"] == 0


def test_backup_of_another_cluster_is_not_restored(cluster):
    create_backup(cluster)
    cluster.stop_process("a")
    cluster.run_command("cluster", "create", "--task", "task", "--directory", "other", f"x={find_free_address()}")
    for source, expected in (("backup", "encrypted for another key"), ("a/data", "cluster")):
        result = cluster.run_process("recover", source, "--directory", "other")
        assert result.returncode == 1 and expected in result.stderr
    assert [path.name for path in (cluster.root / "other/nodes").iterdir()] == ["x"]


def test_backup_holds_no_plaintext_and_its_verification_needs_only_the_backup_key(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    contents = b"".join(path.read_bytes() for path in (cluster.root / "backup").rglob("*") if path.is_file())
    model_hash = cluster.run_command("status")["latest_version"]["manifest"]["model_hash"]
    model_path = cluster.root / "b/data/blobs/versions" / model_hash
    wait_until(model_path.exists, "the latest model on replica b")
    model = model_path.read_bytes()
    assert not any(text in contents for text in (b"PRIVATE KEY", b"north", b"inflow", model[-64:]))

    (cluster.root / "auditor/root").mkdir(parents=True)
    shutil.copy(cluster.root / "cluster/root/backup-key.txt", cluster.root / "auditor/root")
    arguments = ("recover", "backup", "--verify", "--directory", "auditor")
    assert cluster.run_command(*arguments).items() >= {"latest_version": 3, "violations": []}.items()
    find_backup_blob(cluster.root / "backup", model_hash).write_bytes(b"corrupt")
    result = cluster.run_process(*arguments)
    assert result.returncode == 1 and model_hash in result.stdout
    assert cluster.run_command("status")["state"]["epoch"] == 0


def test_recovery_ends_after_its_wait_with_a_majority_of_the_sites(fleet):
    create_backup(fleet)
    hashes = complete_run_at_all_sites(fleet)
    fleet.stop_process("west")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet, "backup", "--wait", "1s")
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    fleet.start_agent("west")
    fleet.complete_run()
    new_hashes = list_version_hashes(fleet)
    assert hashes.items() <= new_hashes.items() and min(new_hashes.keys() - hashes.keys()) == 1_000_000
    fleet.run_command("audit", "--config", "site.toml", machine="west")


def test_recovery_with_only_the_root_refuses_a_working_cluster(cluster):
    create_backup(cluster)
    shutil.copytree(cluster.root / "cluster/root", cluster.root / "spare/root")
    if cluster.run_process("recover", "backup", "--directory", "spare").returncode == 0:
        pytest.fail("the recovery succeeded beside a working cluster")
