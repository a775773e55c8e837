"""Another program fills the btrfs disks of all replicas, and also takes the space that they free. It needs mkfs.btrfs.

With --control, that program stops when the disks are full.
"""

import subprocess

from deployment import find_free_address, run_reproduction


def fill_disks(deployment):
    for name in "abc":
        directory = deployment.root / name / "data"
        for block_size in ("1M", "4k", "4k"):
            options = [f"of={directory}/filler", f"bs={block_size}", "oflag=append", "conv=notrunc"]
            subprocess.run(["dd", "if=/dev/zero", *options], capture_output=True)
            subprocess.run(["sync", "--file-system", directory], check=True)


def check_commits(deployment, has_trigger):
    deployment.run_command("cluster", "create", "--task", "task", *[f"{name}={find_free_address()}" for name in "abc"])
    try:
        for name in "abc":
            deployment.copy_node_directory(name)
            script = (
                f"truncate -s 512M {name}.img && mkfs.btrfs -q {name}.img && mount -m -o loop {name}.img {name}/data"
            )
            subprocess.run(script, shell=True, cwd=deployment.root, check=True, capture_output=True)
            deployment.start_node(name, "--bootstrap")
        deployment.wait_for_voters(3)
        deployment.run_command("status")
        fill_disks(deployment)
        for index, command in enumerate(["hold", "resume"] * 20):
            if (result := deployment.run_process("releases", command)).returncode:
                return [f"command {index}: {result.stderr}"]
            if has_trigger:
                fill_disks(deployment)
        return []
    finally:
        deployment.kill_processes()
        subprocess.run(["umount", *[f"{name}/data" for name in "abc"]], cwd=deployment.root)


run_reproduction(check_commits)
