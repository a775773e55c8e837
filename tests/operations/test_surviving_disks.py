"""A recovery beside several surviving disks."""

import pytest
from test_recovery import destroy_replicas, restore_cluster

ONE_DISK = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="no replica offers its replaced state")


@pytest.mark.parametrize("options", [["--other-disk", "b/data"], pytest.param([], marks=ONE_DISK)])
def test_recovery_from_a_lagging_disk_keeps_the_revocation_on_another(cluster, options):
    cluster.stop_process("a")
    cluster.wait_for_nodes(2)
    cluster.run_command("keys", "revoke", "monitor", "monitor")
    cluster.stop_process("b")
    destroy_replicas(cluster, "c")
    restore_cluster(cluster, "a/data", *options)
    cluster.run_command("recover", "--force")
    if cluster.run_command("keys", "list") != ["monitor monitor"]:
        pytest.fail("the confirmed revocation is lost")
