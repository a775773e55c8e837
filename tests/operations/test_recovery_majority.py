"""Revocations and enrolments during a recovery change neither whose reports prove a source complete, nor another task's
majority."""

import shutil

from test_archive import create_directory_url, destroy_machines, start_fleet, wait_for_archive
from test_recovery import create_backup, restore_cluster
from test_recovery_sources import wait_for_recovery_end
from test_several_tasks import add_chiller_site, add_chiller_task


def test_report_with_a_new_key_does_not_confirm_that_the_archive_is_complete(deployment):
    url = create_directory_url(deployment)
    fleet = start_fleet(deployment, url)
    fleet.complete_run(1)
    fleet.stop_process("north")
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    wait_for_archive(fleet, False)
    fleet.wait_for_policy("west", fleet.complete_run(1)["released_version"])
    for name in ["south", "west"]:
        fleet.reboot_site(name)
    shutil.rmtree(fleet.root / "south")
    destroy_machines(fleet)
    (fleet.root / "unmounted").rename(fleet.root / "archive")
    restore_cluster(fleet, url, "--wait", "1s")
    fleet.start_agent("north")
    fleet.add_site("south")
    wait_for_recovery_end(fleet)
    assert fleet.run_command("status")["state"]["next_version"] > 2


def test_numbers_skip_if_the_recovery_revokes_every_site_of_a_task(deployment):
    url, offline_sites = create_directory_url(deployment), ["north", "south", "upper"]
    fleet = start_fleet(deployment, url)
    fleet.add_site("upper")
    add_chiller_task(fleet)
    add_chiller_site(fleet)
    fleet.complete_run(1)
    for name in offline_sites:
        fleet.stop_process(name)
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    wait_for_archive(fleet, False)
    for name in offline_sites:
        fleet.run_command("sites", "suspend", name)
    fleet.wait_for_policy("west", fleet.complete_run(1)["released_version"])
    for name in ["west", "cold"]:
        fleet.stop_process(name)
    destroy_machines(fleet)
    (fleet.root / "unmounted").rename(fleet.root / "archive")
    restore_cluster(fleet, url, "--wait", "1s")
    fleet.run_command("sites", "revoke", "cold")
    for name in offline_sites:
        fleet.start_agent(name)
    wait_for_recovery_end(fleet)
    assert fleet.run_command("status")["state"]["next_version"] > 2


def test_revoked_site_does_not_count_toward_the_majority_of_another_task(fleet):
    add_chiller_task(fleet)
    add_chiller_site(fleet)
    fleet.complete_run(1)
    create_backup(fleet)
    for name in ["north", "south", "west", "cold"]:
        fleet.stop_process(name)
    destroy_machines(fleet)
    restore_cluster(fleet, "backup", "--wait", "1h")
    fleet.run_command("sites", "revoke", "west")
    for name in ["north", "south", "cold"]:
        fleet.start_agent(name)
    wait_for_recovery_end(fleet)
