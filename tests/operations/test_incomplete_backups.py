"""Operation after the restore of a backup that lacks a model, or has no version at all."""

import pytest
from test_recovery import (
    CONFIG,
    REPLICAS,
    create_backup,
    destroy_replicas,
    find_backup_blob,
    get_restore,
    restore_cluster,
)
from test_returned_decisions import has_policy

from tools.harness.cluster import wait_until


def test_backup_succeeds_without_a_model_only_if_a_restore_lost_it(cluster):
    def run_backup():
        return cluster.run_process("backup", cluster.root / "backup", *CONFIG, machine="b")

    def get_old_model_hash():
        return cluster.run_command("versions", "list")[-2]["manifest"]["model_hash"]

    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    lost_hash = get_old_model_hash()
    find_backup_blob(cluster.root / "backup", lost_hash).write_bytes(b"corrupt")
    destroy_replicas(cluster, REPLICAS)
    assert restore_cluster(cluster)["missing_models"] == [lost_hash]
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    result = run_backup()
    assert result.returncode == 0 and lost_hash in result.stderr

    # The ledger has recorded that loss, but a silent replica may have any other model.
    cluster.stop_process("c")
    assert run_backup().returncode == 0
    other_hash = cluster.run_command("versions", "list")[-1]["manifest"]["model_hash"]
    find_backup_blob(cluster.root / "backup", other_hash).unlink()
    for name in "ab":
        cluster.stop_process(name)
        (cluster.root / name / "data/blobs/versions" / other_hash).unlink()
    for name in "ab":
        cluster.start_node(name)
    cluster.wait_for_nodes(2)
    assert "repeat the backup when all run" in run_backup().stderr


def test_backup_fails_without_a_model_of_the_current_epoch_until_it_is_copied_back(cluster):
    cluster.add_site("north")
    cluster.complete_run()
    cluster.stop_process("north")
    model_path = "blobs/versions/" + cluster.run_command("versions", "list")[-2]["manifest"]["model_hash"]
    paths = [cluster.root / name / "data" / model_path for name in REPLICAS]
    wait_until(lambda: all(path.exists() for path in paths), "a copy on each replica")
    for name in REPLICAS:
        cluster.stop_process(name)
    model = paths[0].read_bytes()
    for path in paths:
        path.unlink()
    for name in REPLICAS:
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    arguments = ("backup", cluster.root / "second", *CONFIG)
    assert "no replica supplied 1 models" in cluster.run_process(*arguments, machine="b").stderr
    paths[0].write_bytes(model)
    cluster.run_command(*arguments, machine="b")


@pytest.mark.parametrize("is_forced", [False, True])
def test_withdrawal_needs_no_version_after_a_restore(cluster, is_forced):
    cluster.add_site("north")
    create_backup(cluster)
    cluster.complete_run()
    cluster.wait_for_policy("north", 3)
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    if is_forced:
        cluster.run_command("recover", "--force")
    cluster.run_command("releases", "withdraw")
    cluster.start_agent("north")
    wait_until(lambda: not has_policy(cluster, "north"), "the removal of the policy")
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")

    cluster.run_command("releases", "resume")
    cluster.complete_run()
    cluster.wait_for_policy("north", cluster.run_command("status")["release"]["version"])
    assert cluster.run_command("releases", "rollback")["release"] is None
    wait_until(lambda: not has_policy(cluster, "north"), "the removal of the later policy")
    cluster.run_command("audit")
