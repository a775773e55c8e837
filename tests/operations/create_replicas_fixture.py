"""Archives three replicas of release 0.4.0 that have stopped at different entries.

Arguments, with PYTHONPATH=.: BINARY tests/fixtures/NAME.tar.xz [BINARY_OF_0_3_0]. With the last one, the cluster begins
under that release, and its upgrade forks the ledger.
"""

import json
import shutil
import sys
import time
from pathlib import Path

from create_upgrade_fixture import wait_for_release, write_archive
from deployment import SITES


def read_state(fleet, name):
    fleet.wait_for_replica(name)
    return json.loads(fleet.call_node(name, "/v1/status", "cluster/operator")[1])["state"]


def start_replicas(fleet, *options):
    for name in "abc":
        fleet.start_node(name, *options)
    fleet.wait_for_nodes(3)


def run_first_night(fleet, first_host):
    # A restarted node first calls its stored address, so these are some that no other test listens on.
    fleet.addresses = {name: f"127.0.86.{first_host + index}:27400" for index, name in enumerate("abc")}
    fleet.run_command("cluster", "create", "--task", "task", *map("=".join, fleet.addresses.items()))
    for name in "abc":
        shutil.copytree(fleet.root / "cluster/nodes" / name, fleet.root / name)
    start_replicas(fleet, "--bootstrap")
    for name in SITES:
        fleet.add_site(name)
    wait_for_release(fleet, fleet.complete_run()["released_version"])


def save_versions(fleet):
    (fleet.root / "versions.json").write_text(json.dumps(fleet.run_command("versions", "list")))


def leave_lagging_replica(fleet):
    """Leaves a run active. c was killed two versions before the end, b is stopped, and a gets killed."""
    run_first_night(fleet, 60)
    fleet.run_command("schedule", "set", "03:00", "--finish-by", "03:01", "--time-zone", "UTC")
    fleet.run_command("backup", "../backup", "--config", "coordinator.toml", machine="a")
    fleet.start_run(1000)
    fleet.wait_for_rounds(1)
    fleet.kill_process("c")
    fleet.wait_for_rounds(2)
    fleet.run_command("sites", "tag", "north", "--add", "pilot")
    save_versions(fleet)
    fleet.stop_process("b")


def leave_forked_replicas(fleet):
    """The replicas differ in their chains and history files, and a site's chain has stopped the cluster."""
    binary, fleet.binary = fleet.binary, Path(sys.argv[3]).resolve()
    run_first_night(fleet, 63)
    fleet.kill_process("c")
    for name in [*SITES, "a", "b"]:
        fleet.stop_process(name)
    fleet.binary = binary
    for name in "abc":
        with (fleet.root / name / "coordinator.toml").open("a") as file:
            file.write("\n[storage]\nrecent_round_count = 1\n")
    start_replicas(fleet)
    save_versions(fleet)
    assert read_state(fleet, "a")["chain"]["hash"] != read_state(fleet, "c")["chain"]["hash"]
    for name in SITES:
        fleet.start_agent(name)
    # Each site shows the chain of its replica to the next one.
    for name in "abc":
        time.sleep(3)
        fleet.stop_process(name)
        time.sleep(3)
        fleet.start_node(name)
    assert read_state(fleet, "a")["lost_decision"]


if __name__ == "__main__":
    write_archive(leave_forked_replicas if len(sys.argv) > 3 else leave_lagging_replica)
