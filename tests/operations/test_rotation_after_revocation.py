"""A rotation of a stopped cluster after a revocation with other credentials than `cluster/operator`."""

import shutil

from open_bugs import assert_bug_is_fixed, expect_open_bug
from test_epochs import stop_replicas

from tools.harness.cluster import wait_until


def revoke_as_other_administrator(cluster):
    cluster.run_command("cluster", "issue", "alice", "--credentials", "alice")
    cluster.run_command("keys", "revoke", "node", "c", "--credentials", "alice")


def rotate_stopped_cluster(cluster):
    """Returns whether node c gets new credentials."""
    stop_replicas(cluster)
    return "cluster/nodes/c/credentials" in cluster.run_command("cluster", "rotate-authority")["directories"]


def test_rotation_gives_no_key_to_a_node_that_another_administrator_revoked(cluster):
    revoke_as_other_administrator(cluster)
    cluster.run_process("status")
    assert not rotate_stopped_cluster(cluster)


def test_rotation_reads_the_revocations_of_a_node_in_the_cluster_directory(cluster):
    revoke_as_other_administrator(cluster)
    path = cluster.root / "a/credentials/revoked.toml"
    wait_until(lambda: path.exists() and "node c" in path.read_text(), "the node's list")
    shutil.copy(path, cluster.root / "cluster/nodes/a/credentials")
    assert not rotate_stopped_cluster(cluster)


@expect_open_bug("rotation-misses-unrecorded-revocation")
def test_rotation_knows_a_revocation_that_the_cluster_directory_has_not_stored(cluster):
    revoke_as_other_administrator(cluster)
    assert_bug_is_fixed(not rotate_stopped_cluster(cluster), "the revoked node c has new credentials")
