"""A recovery from a backup that precedes a node's revocation."""

from test_epochs import stop_replicas
from test_recovery import create_backup


def test_recovery_gives_no_key_to_a_node_whose_revocation_the_cluster_directory_stores(cluster):
    create_backup(cluster)
    cluster.run_command("keys", "revoke", "node", "c")
    stop_replicas(cluster)
    cluster.run_command("cluster", "rotate-authority")
    assert "node c is revoked" in cluster.run_process("recover", "backup").stderr
    node_key_path = cluster.root / "cluster/nodes/c/credentials/ca-key.pem"
    authority_key = (cluster.root / "cluster/authority/ca-key.pem").read_bytes()
    has_authority_key = node_key_path.exists() and node_key_path.read_bytes() == authority_key
    assert not has_authority_key, "the revoked node c has the new authority's key"
