"""Upgrades a running cluster from release 0.2.0, first beside an excluded replica and then with all three.

PYTHONPATH=. python tests/operations/run_rolling_upgrade.py OLD_BINARY NEW_BINARY
"""

import json
import sys
import tempfile
import time
from pathlib import Path

from create_upgrade_fixture import wait_for_release
from deployment import SITES, Deployment

from tools.harness.cluster import wait_until


def upgrade_replicas(fleet, new_binary):
    """The run continues while one replica has the old build, and both builds compute the same history."""
    run = fleet.start_run(10_000)["run"]
    for name in "abc":
        fleet.stop_process(name)
        if name != "c":
            fleet.wait_for_rounds(2)
        fleet.start_node(name, binary=new_binary)
        fleet.wait_for_nodes(3)
        if name != "c":
            fleet.wait_for_rounds(3)
            assert fleet.run_command("audit")["warnings"] == []
            print(f"replica {name} is upgraded, run {run} continues, and all replicas have the same chain")
    fleet.binary = new_binary
    wait_until(lambda: fleet.run_command("status")["state"]["active_run"] is None, "the upgrade")
    record = fleet.run_command("runs", "show", run)["run"]
    assert record["detail"] == "the cluster was upgraded" and record["refused_count"] <= 1
    print(f"the cluster switched after {record['published_count']} versions of run {run}")


def upgrade_during_exclusion(fleet, new_binary):
    """An exclusion survives the upgrade and a power loss, and the excluded replica returns with the old build."""
    fleet.start_run(10_000)
    fleet.kill_process("c")
    fleet.wait_for_exclusion("c")
    for name, binary in [("a", new_binary), ("b", fleet.binary), ("a", new_binary)]:
        fleet.lose_power(name)
        fleet.start_node(name, binary=binary)
        fleet.wait_for_rounds(2)
    # Rounds need a leader of the old build, but the quorum does not.
    fleet.stop_process("b")
    fleet.start_node("b", binary=new_binary)
    fleet.wait_for_nodes(2)
    fleet.start_node("c")
    fleet.wait_for_nodes(3)
    fleet.wait_for_rounds(2)
    fleet.stop_process("c")
    fleet.start_node("c", binary=new_binary)
    fleet.binary = new_binary
    fleet.wait_for_nodes(3)
    assert fleet.run_command("audit")["warnings"] == []
    fleet.kill_process("a")
    fleet.run_command("releases", "hold")
    print("two replicas were upgraded beside an excluded one, which then returned with the old build")


def restart_agent(fleet, name):
    fleet.stop_process(name)
    fleet.start_agent(name)


def upgrade_cluster(fleet, new_binary):
    old_version = fleet.complete_run()["released_version"]
    start_time = time.strftime("%H:%M", time.gmtime(time.time() + 120))
    schedule = [start_time, "--time-zone", "UTC", "--rounds", 3, "--settings", json.dumps(fleet.settings)]
    fleet.run_command("schedule", "set", *schedule)
    upgrade_replicas(fleet, new_binary)

    *upgraded_sites, old_site = SITES
    for name in upgraded_sites:
        restart_agent(fleet, name)
    first_round = fleet.complete_run()["first_round"]
    for upload in fleet.run_command("uploads", "--site", old_site):
        if upload["receipt"]["round"] >= first_round:
            assert upload["status"] == "rejected"
            print(f"the old agent's upload is {upload['reason']}: {upload['detail']}")
    problems = {entry["site"]: entry["problem"] for entry in fleet.run_command("status")["site_problems"]}
    assert "must upgrade" in problems[old_site], problems
    print(f"status: {old_site} {problems[old_site]}")

    restart_agent(fleet, old_site)
    assert fleet.run_command("releases", "rollback")["release"]["version"] == old_version
    wait_for_release(fleet, old_version)
    fleet.run_command("releases", "resume")
    run = fleet.run_command("runs", "wait")["run"]
    assert "scheduled" in run["trigger"]
    wait_for_release(fleet, run["released_version"])
    fleet.run_command("audit", "--config", "site.toml", machine=old_site)
    print(f"the old build's schedule released version {run['released_version']} to every site")


def run_upgrade(upgrade_fleet, old_binary, new_binary):
    with tempfile.TemporaryDirectory() as directory:
        fleet = Deployment(old_binary, Path(directory))
        try:
            fleet.start_cluster()
            for name in SITES:
                fleet.add_site(name)
            upgrade_fleet(fleet, new_binary)
        except Exception:
            for name in fleet.processes:
                print(f"--- {name}", *fleet.read_output(name).splitlines()[-10:], sep="\n")
            raise
        finally:
            fleet.kill_processes()


if __name__ == "__main__":
    for upgrade in (upgrade_during_exclusion, upgrade_cluster):
        run_upgrade(upgrade, *(Path(argument).resolve() for argument in sys.argv[1:]))
