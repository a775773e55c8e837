"""The fault test's reboot of a volume."""

import os
import subprocess

import pytest

from tools.fault_test.write_errors import mount_image, run_tool


@pytest.mark.skipif(os.geteuid() != 0 or not os.path.exists("/dev/loop-control"), reason="needs root and loop devices")
def test_remount_closes_a_file_system_that_another_mount_namespace_has(tmp_path):
    image_path, directory = tmp_path / "volume.img", tmp_path / "volume"
    run_tool("truncate", "--size", "16M", image_path)
    run_tool("mkfs.ext4", "-q", image_path)
    command = ["unshare", "--mount", "sh", "-c", "echo started && exec cat"]
    with mount_image(image_path, directory):
        sandbox = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        assert sandbox.stdout.readline() == b"started\n"
        # ext4 does this after it has failed to write its metadata.
        run_tool("mount", "-o", "remount,ro", directory)
    with sandbox, mount_image(image_path, directory):
        assert not os.statvfs(directory).f_flag & os.ST_RDONLY
