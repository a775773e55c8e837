"""Runs while the archive is unreachable, and a recovery from that archive."""

import json

import pytest
from deployment import SITES
from test_archive import create_directory_url, destroy_machines, start_fleet, wait_for_archive
from test_recovery import list_version_hashes, restore_cluster
from test_recovery_sources import wait_for_recovery_end

from tools.harness.cluster import wait_until


def suspend_archive_and_majority(deployment, is_majority_running):
    """Returns the archive's URL. Only the last site stays active."""
    url = create_directory_url(deployment)
    fleet = start_fleet(deployment, url)
    fleet.complete_run(1)
    for name in [] if is_majority_running else SITES[:2]:
        fleet.stop_process(name)
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    wait_for_archive(fleet, False)
    for name in SITES[:2]:
        fleet.run_command("sites", "suspend", name)
    return url


def test_suspended_sites_reveal_a_run_that_the_archive_lacks(deployment):
    url = suspend_archive_and_majority(deployment, is_majority_running=True)
    deployment.complete_run(1)
    expected = list_version_hashes(deployment)
    deployment.stop_process(SITES[2])
    destroy_machines(deployment)
    (deployment.root / "unmounted").rename(deployment.root / "archive")
    restore_cluster(deployment, url, "--wait", "1s")
    wait_for_recovery_end(deployment)
    assert max(list_version_hashes(deployment)) == 1_000_000 > max(expected)


@pytest.mark.parametrize("remedy", ["site", "archive", "detachment"])
def test_run_publishes_nothing_while_the_archive_and_most_sites_are_unreachable(deployment, remedy):
    suspend_archive_and_majority(deployment, is_majority_running=False)
    deployment.run_process("runs", "start", "--rounds", 1, "--quorum-timeout", "1s", "--wait")
    run = deployment.run_command("runs", "list")[0]
    assert run["status"] == "failed" and "the archive is unreachable" in run["detail"]
    assert max(list_version_hashes(deployment)) == 1

    if remedy == "site":
        deployment.start_agent(SITES[0])
    elif remedy == "archive":
        (deployment.root / "unmounted").rename(deployment.root / "archive")
    else:
        deployment.run_command("archive", "detach")
    deployment.complete_run(1)


def test_experiment_starts_during_an_outage(deployment):
    fleet = start_fleet(deployment, create_directory_url(deployment))
    fleet.complete_run(1)
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    wait_for_archive(fleet, False)
    arguments = ("runs", "start", "--rounds", 1, "--settings", json.dumps(fleet.settings), "--experiment", "trial")
    wait_until(lambda: fleet.run_process(*arguments).returncode == 0, "the witnesses of the announcement")
    wait_until(lambda: fleet.run_command("runs", "list")[0]["status"] == "completed", "the experiment")
