"""Raft keeps committing while another program takes every free block of the replicas' volumes."""

import os
import shutil
import subprocess

import pytest

from tools.harness.cluster import wait_until


def fill_volumes(directories):
    for directory in directories:
        for block_size in ("1M", "4k", "4k"):
            options = [f"of={directory}/filler", f"bs={block_size}", "oflag=append", "conv=notrunc"]
            subprocess.run(["dd", "if=/dev/zero", *options], capture_output=True)
            subprocess.run(["sync", "--file-system", directory], check=True)


def assert_recovery_once_space_is_free(deployment, directories, acknowledged_count):
    wait_until(
        lambda: "the disk is full" in deployment.run_process("nodes", "list").stdout, "the cause in `nodes list`"
    )
    for directory in directories:
        (directory / "filler").unlink()
        subprocess.run(["sync", "--file-system", directory], check=True)
    deployment.wait_for_nodes(3)
    # The command that failed may have committed.
    changes = deployment.run_command("changes", "--limit", 100)
    assert sum(change["kind"].endswith("_releases") for change in changes) - acknowledged_count in (0, 1)
    deployment.run_command("releases", "hold")


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs root and loop devices")
@pytest.mark.parametrize(
    ("file_system", "history"),
    [
        ("ext4", "new"),
        ("btrfs", "new"),
        ("btrfs", "copy"),
        ("btrfs", "snapshot"),
    ],
)
def test_commits_continue_on_full_volumes(deployment, file_system, history):
    if not shutil.which(f"mkfs.{file_system}"):
        pytest.skip(f"needs mkfs.{file_system}")
    deployment.create_cluster()
    directories = [deployment.root / name / "data" for name in "abc"]
    try:
        for name in "abc":
            image = f"{name}.img"
            script = f"truncate -s 512M {image}; mkfs.{file_system} -q {image}; mount -m -o loop {image} {name}/data"
            subprocess.run(["sh", "-ec", script], cwd=deployment.root, check=True, capture_output=True)
            deployment.start_node(name, "--bootstrap")
        deployment.wait_for_nodes(3)
        if history == "snapshot":
            for directory in directories:
                subprocess.run(["btrfs", "subvolume", "snapshot", "-r", directory, directory / "snapshot"], check=True)
        if history == "copy":
            # A copy is copy-on-write, like the files of release 0.3.0.
            for name, directory in zip("abc", directories, strict=True):
                deployment.stop_process(name)
                for path in directory.glob("consensus/*.redb"):
                    shutil.copyfile(path, directory / "copy").replace(path)
                deployment.start_node(name)
            deployment.wait_for_nodes(3)
        acknowledged_count = 0
        for command in ["hold", "resume"] * 20:
            fill_volumes(directories)
            result = deployment.run_process("releases", command)
            if result.returncode != 0 and history == "snapshot":
                # The snapshot shares every block, so no write is possible. See bug-full-copy-on-write-disk.md.
                assert_recovery_once_space_is_free(deployment, directories, acknowledged_count)
                break
            assert result.returncode == 0, result.stderr
            acknowledged_count += 1
    finally:
        deployment.kill_processes()
        subprocess.run(["umount", "--lazy", *directories])
        for image in deployment.root.glob("*.img"):
            image.unlink()
