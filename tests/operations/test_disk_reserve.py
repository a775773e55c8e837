"""Raft keeps committing while another program takes every free block of the replicas' volumes."""

import os
import shutil
import subprocess

import pytest

OPEN_BUG = "journal/bugs/open/bug-full-copy-on-write-disk.md"


def fill_volumes(directories):
    for directory in directories:
        for block_size in ("1M", "4k", "4k"):
            options = [f"of={directory}/filler", f"bs={block_size}", "oflag=append", "conv=notrunc"]
            subprocess.run(["dd", "if=/dev/zero", *options], capture_output=True)
            subprocess.run(["sync", "--file-system", directory], check=True)


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs root and loop devices")
@pytest.mark.parametrize(
    ("file_system", "history"),
    [
        ("ext4", "new"),
        ("btrfs", "new"),
        ("btrfs", "copy"),
        pytest.param("btrfs", "snapshot", marks=pytest.mark.xfail(reason=OPEN_BUG, raises=AssertionError, strict=True)),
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
        for command in ["hold", "resume"] * 20:
            fill_volumes(directories)
            deployment.run_command("releases", command)
    finally:
        deployment.kill_processes()
        subprocess.run(["umount", "--lazy", *directories])
        for image in deployment.root.glob("*.img"):
            image.unlink()
