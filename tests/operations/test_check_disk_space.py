"""The files of a reference command take its node's disk below `storage.reserved_bytes`, or fill it."""

import subprocess

import pytest

from tools.harness.cluster import wait_until


@pytest.fixture
def start_run_on_small_disks(deployment):
    disks = []

    def start_run(script, names, reserved_bytes):
        (deployment.root / "task/check.sh").write_text(script)
        deployment.create_cluster(names=names)
        for name in names:
            disk = deployment.root / name / "data"
            disk.mkdir(exist_ok=True)
            if subprocess.run(["mount", "-t", "tmpfs", "-o", "size=160m", "tmpfs", disk]).returncode:
                pytest.skip("mounting a tmpfs needs root")
            disks.append(disk)
            path = deployment.root / name / "coordinator.toml"
            path.write_text(f"scoring_thread_count = 1\n{path.read_text()}\n[storage]\n{reserved_bytes = }\n")
            deployment.start_node(name, "--bootstrap")
        deployment.wait_for_nodes(len(names))
        deployment.prepare_site("north")
        deployment.enrol_site("north").check_returncode()
        deployment.start_run(1)

    yield start_run
    deployment.kill_processes()
    for disk in disks:
        subprocess.run(["umount", "--lazy", disk], check=True)


def test_round_opens_although_the_check_takes_each_disk_below_its_reserve(deployment, start_run_on_small_disks):
    start_run_on_small_disks("head -c 80M /dev/zero > results.bin\nsleep 6\necho 1.0\n", "abc", 100 << 20)
    wait_until(lambda: deployment.run_command("status")["round"], "an open round")


def test_run_fails_if_its_check_fills_the_disk(deployment, start_run_on_small_disks):
    start_run_on_small_disks("head -c 1000M /dev/zero > results.bin\nsleep 2\nexit 1\n", "a", 16 << 20)
    wait_until(lambda: '"status":"failed"' in deployment.call_node("a", "/v1/runs", "cluster/operator")[1], "a failure")
