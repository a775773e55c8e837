"""A recovery from an archive that a later epoch has not reached, or from a copy."""

import json
import shutil

import pytest
from deployment import SITES
from test_archive import create_directory_url, destroy_machines, start_fleet, wait_for_archive
from test_recovery import REPLICAS, create_backup, get_restore, list_version_hashes, restore_cluster
from test_recovery_sources import wait_for_recovery_end

from tools.harness.cluster import wait_until


def prepare_archive(deployment):
    """Stops the sites, and returns the URL of the archive, which has version 1."""
    url = create_directory_url(deployment)
    start_fleet(deployment, url).complete_run(1)
    wait_for_archive(deployment, True)
    for name in SITES:
        deployment.stop_process(name)
    return url


def recover_without_last_site(fleet, url):
    restore_cluster(fleet, url, "--wait", "1s")
    for name in SITES[:2]:
        fleet.start_agent(name)
    wait_for_recovery_end(fleet)
    return fleet.run_command("status")["state"]["next_version"]


@pytest.mark.parametrize("is_from_backup", [False, True])
def test_second_recovery_reuses_no_number_of_an_epoch_that_the_archive_lacks(deployment, is_from_backup):
    fleet, url = deployment, prepare_archive(deployment)
    create_backup(fleet)
    destroy_machines(fleet)
    fleet.recover_cluster("backup" if is_from_backup else url)
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    for name in REPLICAS:
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    # These sites report, and stop before the recovery has a decision that they could store.
    for name in SITES[:2] if is_from_backup else SITES[:1]:
        fleet.start_agent(name)
        wait_until(lambda name=name: name not in get_restore(fleet)["awaited_sites"], "the report")
        fleet.stop_process(name)
    fleet.start_agent(SITES[2])
    wait_for_recovery_end(fleet)
    for name in SITES[:2]:
        fleet.run_command("sites", "suspend", name)
    if is_from_backup:
        fleet.complete_run(1)
    else:
        settings = json.dumps(fleet.settings)
        fleet.run_process("runs", "start", "--rounds", 1, "--settings", settings, "--quorum-timeout", "1s", "--wait")
        assert "the archive is unreachable" in fleet.run_command("runs", "list")[0]["detail"]
    assert max(list_version_hashes(fleet)) == (2 if is_from_backup else 1)

    fleet.stop_process(SITES[2])
    destroy_machines(fleet)
    (fleet.root / "unmounted").rename(fleet.root / "archive")
    assert recover_without_last_site(fleet, url) == (2_000_001 if is_from_backup else 2)


@pytest.mark.parametrize("is_copy", [False, True])
def test_numbers_continue_under_another_url_only_if_it_names_the_attached_archive(deployment, is_copy):
    prepare_archive(deployment)
    destroy_machines(deployment)
    path = deployment.root / "other"
    if is_copy:
        shutil.copytree(deployment.root / "archive", path)
    else:
        path.symlink_to("archive")
    assert recover_without_last_site(deployment, f"file://{path}") == (1_000_001 if is_copy else 2)
