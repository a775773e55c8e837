"""`recover` beside a working cluster whose authority is older than the root's last one."""

from test_archive import get_error
from test_irreversible_steps import abandon_recovery, start_replicas, write_recovery
from test_recovery import create_backup


def test_recovery_refuses_the_working_cluster_after_an_abandonment(cluster):
    write_recovery(cluster)
    start_replicas(cluster)
    abandon_recovery(cluster)
    cluster.wait_for_nodes(3)
    assert "the cluster is working" in get_error(cluster, "recover", "backup")


def test_recovery_refuses_the_working_cluster_before_it_has_the_rotated_keys(cluster):
    create_backup(cluster)
    cluster.run_command("cluster", "rotate-authority")
    assert "the cluster is working" in get_error(cluster, "recover", "backup")
