"""The state that a restore replaces."""

import time

from deployment import Deployment

from tools.harness.cluster import wait_until

CONFIG = ("--config", "coordinator.toml")


def restore_cluster(fleet: Deployment, directory: object, machine: str) -> dict[str, object]:
    for name in "abc":
        fleet.stop_process(name)
    summary: dict[str, object] = fleet.run_command("restore", directory, *CONFIG, machine=machine)
    for name in "abc":
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    wait_until(lambda: fleet.run_command("status")["state"]["restore"] is None, "the end of the restore")
    return summary


def test_state_that_a_restore_replaced_can_be_restored(fleet: Deployment) -> None:
    fleet.run_command("backup", fleet.root / "backup", *CONFIG, machine="a")
    fleet.complete_run()
    fleet.run_command("sites", "suspend", "west")
    releases = fleet.run_command("releases", "list")
    leader = fleet.run_command("status")["leader"]

    restore_cluster(fleet, fleet.root / "backup", "a")
    assert fleet.get_site("west")["status"] == "active"
    [archive] = (fleet.root / leader / "data").glob("consensus.replaced-*")
    assert restore_cluster(fleet, archive, leader)["missing_models"] == []
    assert fleet.get_site("west")["status"] == "suspended"
    assert fleet.run_command("releases", "list") == releases


def restore_and_start_other_replicas(fleet: Deployment) -> None:
    for name in "abc":
        fleet.stop_process(name)
    fleet.run_command("restore", fleet.root / "backup", *CONFIG, machine="a")
    for name in "bc":
        fleet.start_node(name)
    wait_until(lambda: fleet.run_process("runs", "list").returncode == 0, "the quorum of b and c")


def test_restore_applies_although_the_interrupted_run_has_continued(fleet: Deployment) -> None:
    fleet.run_command("backup", fleet.root / "backup", *CONFIG, machine="a")
    fleet.start_run(1000)
    restore_and_start_other_replicas(fleet)
    version = fleet.run_command("status")["state"]["latest_version"]
    wait_until(lambda: fleet.run_command("status")["state"]["latest_version"] != version, "a publication")
    fleet.start_node("a")
    fleet.wait_for_nodes(3)
    assert fleet.run_command("status")["state"]["epoch"] > 0


def test_abandoned_restore_yields_to_a_later_run_after_a_crash(fleet: Deployment) -> None:
    fleet.run_command("backup", fleet.root / "backup", *CONFIG, machine="a")
    restore_and_start_other_replicas(fleet)
    fleet.complete_run()
    # A restart forgets the last 3 s.
    path, minimum_time = fleet.root / "b/data/service-intervals", time.time() + 3
    wait_until(lambda: path.stat().st_mtime > minimum_time, "the record of the run")
    for name in "bc":
        fleet.kill_process(name)
    for name in "abc":
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    assert fleet.run_command("status")["state"]["epoch"] == 0
