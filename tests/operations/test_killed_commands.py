"""`recover`, `recover --abandon` and a rotation are killed before each change of a file, and then repeated."""

import itertools
import shutil
import signal
import subprocess
from pathlib import Path

import pytest
from test_archive import create_directory_url, wait_for_archive
from test_irreversible_steps import copy_credentials

from tools.harness.cluster import wait_until

LIBRARY_SOURCE = Path(__file__).with_name("kill_at_step.c")
# Each test covers every step with one remainder, so that the steps run in parallel.
PART_COUNT = 3
PARTS = pytest.mark.parametrize("part", range(PART_COUNT))
SAVED_DIRECTORIES = ["cluster", "archive", "a"]


@pytest.fixture
def url(deployment):
    """The archive of a stopped replica, which has a revocation."""
    subprocess.run(["cc", "-shared", "-fPIC", "-o", deployment.root / "kill.so", LIBRARY_SOURCE], check=True)
    url = create_directory_url(deployment)
    deployment.start_cluster("--archive", url, names="a")
    wait_for_archive(deployment, True)
    deployment.run_command("tasks", "show")
    deployment.run_command("keys", "revoke", "viewer", "bob")
    deployment.stop_process("a")
    return url


def kill_at_each_step(cluster, part, *arguments, prepare=lambda: None):
    """Yields after each killed command. Each starts from the present files, which `prepare` may use."""
    for name in SAVED_DIRECTORIES:
        shutil.copytree(cluster.root / name, cluster.root / "saved" / name)
    for step in itertools.count(part + 1, PART_COUNT):
        cluster.lose_power("a")
        for name in SAVED_DIRECTORIES:
            shutil.rmtree(cluster.root / name)
            shutil.copytree(cluster.root / "saved" / name, cluster.root / name)
        prepare()
        library, directory = str(cluster.root / "kill.so"), str(cluster.root.resolve())
        cluster.environment = {"LD_PRELOAD": library, "KILL_DIRECTORY": directory, "KILL_AT_STEP": str(step)}
        result = cluster.run_process(*arguments)
        cluster.environment = {}
        if result.returncode != -signal.SIGKILL:
            assert result.returncode == 0 and step > 15, (step, result.stderr)
            return
        print(f"killed before step {step}")
        yield


def check_cluster(cluster):
    """Returns the state of the cluster, which must have its revocation, accept a change and archive it."""
    cluster.wait_for_replica("a")
    cluster.run_command("keys", "revoke", "viewer", "carol")
    assert "viewer bob" in str(cluster.run_command("keys", "list"))
    wait_for_archive(cluster, True)
    return cluster.run_command("status")["state"]


@PARTS
def test_killed_recovery_can_be_repeated(deployment, url, part):
    for _ in kill_at_each_step(deployment, part, "recover", url):
        shutil.rmtree(deployment.root / "a/data")
        epoch = deployment.recover_cluster(url)["epoch"]
        deployment.start_node("a", "--sole-replica")
        assert check_cluster(deployment)["epoch"] == epoch


@PARTS
def test_killed_recovery_can_be_abandoned(deployment, url, part):
    for _ in kill_at_each_step(deployment, part, "recover", url):
        deployment.start_node("a", "--sole-replica")
        wait_until(lambda: is_abandoned(deployment), "the abandonment")
        assert check_cluster(deployment)["epoch"] == 0


def is_abandoned(cluster):
    result = cluster.run_process("recover", "--abandon")
    return result.returncode == 0 or "has no recovery that has not started" in result.stderr


@PARTS
def test_killed_abandonment_can_be_repeated(deployment, url, part):
    def start_earlier_replica():
        deployment.start_node("a", "--sole-replica")
        wait_until(
            lambda: "is running" in deployment.run_process("cluster", "issue", "x", "--credentials", "x").stderr, "a"
        )

    deployment.run_command("recover", url)
    for _ in kill_at_each_step(deployment, part, "recover", "--abandon", prepare=start_earlier_replica):
        wait_until(lambda: is_abandoned(deployment), "the abandonment")
        assert check_cluster(deployment)["epoch"] == 0
        assert (deployment.root / "cluster/root/abandoned-epochs.txt").read_text().split() == ["1"]


@PARTS
def test_killed_rotation_can_be_repeated(deployment, url, part):
    earlier_key = (deployment.root / "a/credentials/ca-key.pem").read_text()
    for _ in kill_at_each_step(deployment, part, "cluster", "rotate-authority"):
        deployment.run_command("cluster", "rotate-authority")
        copy_credentials(deployment, "a")
        assert (deployment.root / "a/credentials/ca-key.pem").read_text() != earlier_key
        deployment.start_node("a", "--sole-replica")
        assert check_cluster(deployment)["epoch"] == 0
