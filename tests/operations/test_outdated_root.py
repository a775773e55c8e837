"""A recovery with a copy of `root` from before a rotation."""

import shutil

import pytest
from test_keys import rotate_authority
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import wait_until


def test_site_reports_to_a_recovery_whose_root_predates_its_certificate(cluster):
    shutil.copytree(cluster.root / "cluster/root", cluster.root / "spare/root")
    rotate_authority(cluster)
    cluster.add_site("north")
    cluster.complete_run(1)
    create_backup(cluster)
    destroy_replicas(cluster, REPLICAS)
    shutil.rmtree(cluster.root / "cluster")
    (cluster.root / "spare").rename(cluster.root / "cluster")
    restore_cluster(cluster)

    def is_refused():
        return "is from another cluster" in cluster.read_output("north")

    wait_until(lambda: is_refused() or get_restore(cluster) is None, "the report or the refusal of north")
    if is_refused():
        pytest.fail("the recovered cluster refuses the certificate of north")
    cluster.run_command("releases", "resume")
    cluster.stop_process("north")
    cluster.start_agent("north")
    cluster.wait_for_policy("north", cluster.complete_run(2)["released_version"])
