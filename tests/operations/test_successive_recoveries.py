"""A recovery from an archive that an earlier recovery has had as its source."""

import shutil

import pytest
from deployment import SITES
from test_archive import create_directory_url, destroy_machines, wait_for_archive
from test_epochs import stop_replicas
from test_irreversible_steps import start_replicas
from test_recovery import REPLICAS, get_restore, list_version_hashes, restore_cluster
from test_recovery_sources import wait_for_recovery_end
from test_unreached_archive import prepare_archive, recover_without_last_site

from tools.harness.cluster import wait_until


@pytest.mark.parametrize("has_witnesses", [False, True])
def test_copy_of_a_skip_waits_for_witnesses_so_that_a_second_recovery_stays_above_it(deployment, has_witnesses):
    fleet, url = deployment, prepare_archive(deployment)
    fleet.start_agent("west")
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    wait_for_archive(fleet, False)
    fleet.run_command("releases", "withdraw")
    fleet.wait_for_stored_release("west")
    fleet.stop_process("west")
    destroy_machines(fleet)
    (fleet.root / "unmounted").rename(fleet.root / "archive")
    fleet.recover_cluster(url, "--wait", "1s")
    (fleet.root / "archive").rename(fleet.root / "unmounted")
    for name in REPLICAS:
        fleet.start_node(name)
    fleet.wait_for_nodes(3)
    fleet.start_agent("north")
    wait_until(lambda: "north" not in get_restore(fleet)["awaited_sites"], "the report")
    fleet.stop_process("north")
    fleet.start_agent("west")
    wait_for_recovery_end(fleet)
    assert max(list_version_hashes(fleet)) == 1
    fleet.stop_process("west")
    assert fleet.call_as_site("west", "POST", "/v1/poll", {}).parse_json()["latest_version"] is None
    if has_witnesses:
        fleet.start_run(1)
        for name in ("north", "west"):
            fleet.start_agent(name)
        wait_until(lambda: list(list_version_hashes(fleet))[-2:] == [1_000_000, 1_000_001], "the copy and a round")
        fleet.run_command("audit")
        for name in ("north", "west"):
            fleet.stop_process(name)
    destroy_machines(fleet)
    (fleet.root / "unmounted").rename(fleet.root / "archive")
    assert recover_without_last_site(fleet, url) == (2_000_001 if has_witnesses else 2)


def test_copy_is_not_complete_after_a_later_epoch_has_written_to_the_original(deployment):
    url = prepare_archive(deployment)
    destroy_machines(deployment)
    copy = shutil.copytree(deployment.root / "archive", deployment.root / "copy")
    restore_cluster(deployment, url)
    wait_for_archive(deployment, True)
    destroy_machines(deployment)
    result = deployment.run_process("recover", f"file://{copy}")
    assert result.returncode == 0 and "outdated copy" in result.stderr, result.stderr


def test_archive_is_complete_after_an_abandoned_recovery_from_it(deployment):
    url = prepare_archive(deployment)
    stop_replicas(deployment)
    deployment.run_command("recover", url)
    start_replicas(deployment)
    wait_until(lambda: deployment.run_process("recover", "--abandon").returncode == 0, "the abandonment")
    deployment.wait_for_nodes(3)
    deployment.run_command("sites", "tag", SITES[0], "--add", "pilot")
    wait_for_archive(deployment, True)
    destroy_machines(deployment)
    assert recover_without_last_site(deployment, url) == 2


def test_abandonment_fails_while_the_attached_archive_is_unreachable_under_another_path(deployment):
    deployment.start_cluster("--archive", create_directory_url(deployment))
    wait_for_archive(deployment, True)
    stop_replicas(deployment)
    (deployment.root / "mount").symlink_to("archive")
    deployment.run_command("recover", f"file://{deployment.root}/mount")
    (deployment.root / "archive").rename(deployment.root / "unmounted")
    start_replicas(deployment)
    deployment.wait_for_nodes(3)
    wait_for_archive(deployment, False)
    assert deployment.run_process("recover", "--abandon").returncode != 0
