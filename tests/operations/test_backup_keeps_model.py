"""A backup that has a model which a recovery from a disk has lost."""

from test_recovery import CONFIG, REPLICAS, create_backup, destroy_replicas, restore_cluster
from test_recovery_sources import list_blobs, wait_for_recovery_end

from tools.harness.cluster import wait_until


def test_next_backup_keeps_a_model_that_only_the_backup_has(fleet):
    fleet.complete_run(2)
    fleet.complete_run(2)
    versions = {version["manifest"]["version"]: version for version in fleet.run_command("versions", "list")}
    model_hash = versions[1]["manifest"]["model_hash"]
    create_backup(fleet)
    wait_until(lambda: model_hash in list_blobs(fleet.root / "a"), "the model on a")
    fleet.wait_for_replica("a")
    fleet.stop_process("a")
    destroy_replicas(fleet, "bc")
    (fleet.root / "a/data/blobs/versions" / model_hash).unlink()
    restore_cluster(fleet, "a/data")
    wait_for_recovery_end(fleet)

    fleet.run_command("backup", fleet.root / "backup", *CONFIG, machine="b")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_for_recovery_end(fleet)
    assert fleet.call_node("a", "/v1/versions/1/model", "cluster/operator")[0] == 200
