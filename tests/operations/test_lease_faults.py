"""A withdrawal stops the policy whatever the site's disks, accounts and paths are."""

import json
import os
import shutil
import subprocess

import pytest
from test_agent_recovery import install_next_version, show_policy
from test_recovery import create_backup, destroy_replicas, restore_cluster
from test_site_lease import replay_advice

from tools.harness.cluster import wait_until

SERVICE_USER_ID = 65534


def test_withdrawal_reaches_a_site_that_cannot_store_the_recovered_authority(cluster):
    for name in ("north", "south"):
        cluster.add_site(name)
    install_next_version(cluster)
    create_backup(cluster)
    # A directory in the file's place fails the write, as a full disk does.
    blocker = cluster.root / "north/credentials/ca-history.pem"
    blocker.unlink(missing_ok=True)
    blocker.mkdir()
    destroy_replicas(cluster, "abc")
    restore_cluster(cluster)
    wait_until(lambda: "cannot write" in cluster.read_output("north"), "the failed report")
    assert replay_advice(cluster) is None
    cluster.run_command("releases", "withdraw")
    wait_until(lambda: not show_policy(cluster)["has_policy"], "the withdrawal")


def test_agent_in_a_moved_data_directory_ends_the_lease_of_the_earlier_one(cluster):
    directory = cluster.root / "north"
    files = "--policy", "data/released/policy.onnx", "--task", "data/released/task.toml", "logs"
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.stop_process("north")
    shutil.copytree(directory, cluster.root / "moved")
    assert replay_advice(cluster, *files) is None
    cluster.start_agent("moved")
    wait_until(lambda: "connected to the cluster" in cluster.read_output("moved"), "the first poll")
    assert "has no lease" in replay_advice(cluster, *files)


@pytest.mark.skipif(os.geteuid() != 0, reason="needs root")
@pytest.mark.parametrize("user_id", [SERVICE_USER_ID, 0])
def test_withdrawal_beside_a_mount_point_of_root_applies_when_the_disk_returns(cluster, user_id):
    def run_as_user(user_id, *arguments):
        # The capability lets the account reach the test's directory and the binary. It permits no write.
        options = f"--reuid={user_id}", "--inh-caps=+dac_read_search", "--ambient-caps=+dac_read_search"
        return json.loads(subprocess.check_output(["setpriv", *options, cluster.binary, *arguments], cwd=directory))

    directory, disk = cluster.root / "north", cluster.root / "disk"
    cluster.add_site("north")
    install_next_version(cluster)
    cluster.reboot_site("north")
    subprocess.run(["chown", "-R", str(SERVICE_USER_ID), directory], check=True)
    cluster.start_agent("north")
    wait_until(lambda: replay_advice(cluster) is None, "the lease")
    cluster.stop_process("north")
    root_lease_directory = cluster.get_lease_directory("north")
    try:
        (directory / "data").rename(disk)
        (directory / "data").mkdir()
        assert run_as_user(user_id, "policy", "withdraw", "--json")["is_hold_confirmed"]
        (directory / "data").rmdir()
        disk.rename(directory / "data")
        assert "withdrawn at this plant" in run_as_user(SERVICE_USER_ID, "policy", "show", "--json")["lease_problem"]
    finally:
        shutil.rmtree(str(root_lease_directory).removesuffix("0") + str(SERVICE_USER_ID))
