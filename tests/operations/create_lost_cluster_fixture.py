"""Archives the sites and the backup of a released binary, whose replica was lost with decisions after that backup.

PYTHONPATH=. python tests/operations/create_lost_cluster_fixture.py BINARY tests/fixtures/NAME.tar.xz
"""

import json
import shutil

from create_upgrade_fixture import add_released_sites, wait_for_release, write_archive
from deployment import TASK, Deployment

from tools.harness.cluster import wait_until


def lose_cluster(fleet: Deployment) -> None:
    """The backup ends at version 2. Then the cluster releases version 4, revokes south, and withdraws the release."""
    (fleet.root / "task/task.toml").write_text(TASK.replace('log = "reference.csv"\n', ""))
    fleet.run_command("cluster", "create", "--task", "task", "a=127.0.86.59:27400")
    shutil.copytree(fleet.root / "cluster/nodes/a", fleet.root / "a")
    fleet.start_node("a", "--bootstrap")
    fleet.wait_for_nodes(1)
    add_released_sites(fleet)
    fleet.complete_run(2)
    fleet.run_command("backup", "../backup", "--config", "coordinator.toml", machine="a")
    wait_for_release(fleet, fleet.complete_run(2)["released_version"])
    (fleet.root / "versions.json").write_text(json.dumps(fleet.run_command("versions", "list")))
    for name in ("south", "west"):
        fleet.stop_process(name)
    fleet.run_command("sites", "revoke", "south")
    fleet.run_command("releases", "withdraw")
    path = fleet.root / "north/data/revocations.bin"
    wait_until(lambda: b'"is_withdrawal":true' in path.read_bytes(), "the withdrawal at north")
    fleet.kill_processes()
    for name in ("a/data", "south"):
        shutil.rmtree(fleet.root / name)


if __name__ == "__main__":
    write_archive(lose_cluster)
