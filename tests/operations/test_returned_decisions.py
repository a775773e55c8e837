"""Plants and `status` agree on the releases that were withdrawn or rolled back, also during a restore."""

import shutil
from contextlib import contextmanager

import pytest
from deployment import SITES
from test_keys import rotate_authority
from test_recovery import (
    CONFIG,
    REPLICAS,
    complete_run_at_all_sites,
    create_backup,
    destroy_replicas,
    get_restore,
    list_version_hashes,
    restore_cluster,
)

from tools.harness.cluster import wait_until


def has_policy(cluster, name):
    return cluster.run_command("policy", "show", machine=name)["has_policy"]


@pytest.mark.parametrize("command", ["withdraw", "rollback"])
def test_returned_reversal_applies_while_the_restore_waits_for_a_silent_site(fleet, command):
    fleet.complete_run()
    fleet.run_command("releases", "create", 2)
    fleet.wait_for_policy("west", 2)
    create_backup(fleet)
    fleet.stop_process("south")
    fleet.stop_process("west")
    fleet.run_command("releases", command)
    fleet.wait_for_health("north", "release", lambda release: release == 3)
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.start_agent("west")
    wait_until(lambda: not has_policy(fleet, "west"), "the removal of the policy at west")
    assert "south" in get_restore(fleet)["awaited_sites"]
    assert fleet.run_command("releases", "list")[0]["release"] == 3

    fleet.start_agent("south")
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    if command == "withdraw":
        fleet.run_command("releases", "create", 3)
    fleet.run_command("releases", "resume")
    fleet.wait_for_policy("west", 3)


def test_status_names_a_plant_exactly_while_it_runs_an_undone_release(cluster):
    def is_reported():
        return any(
            "still runs release 3" in entry["problem"] for entry in cluster.run_command("status")["site_problems"]
        )

    cluster.add_site("north", "[trial]\namplitude = { inflow = 5.0 }\n")
    cluster.complete_run()
    cluster.run_command("releases", "create", 2)
    cluster.run_command("releases", "rollback")
    cluster.wait_for_health("north", "release", lambda release: release == 3)
    cluster.stop_process("north")

    cluster.run_command("releases", "create", 1)
    assert cluster.run_command("releases", "rollback")["release"]["version"] == 3
    assert not is_reported()
    cluster.run_command("releases", "withdraw")
    assert is_reported()
    cluster.run_command("audit", "--config", "site.toml", machine="north")
    assert is_reported()
    cluster.run_command("releases", "create", 2)
    assert is_reported()


@contextmanager
def wait_for_stored_decision(cluster, name):
    """Waits after the block until the site has appended to its decision log."""
    path = cluster.root / name / "data/decisions.bin"
    size = path.stat().st_size
    yield
    wait_until(lambda: path.stat().st_size != size, f"the decision at {name}")


def run_and_wait_until_stored(cluster, name, *arguments):
    """Runs an operator's command, and waits until the site has appended it to its decision log."""
    wait_until(lambda: cluster.get_site(name)["health"], f"a poll of {name}")
    with wait_for_stored_decision(cluster, name):
        cluster.run_command(*arguments)


@pytest.mark.parametrize("has_new_key", [False, True])
def test_site_returns_a_withdrawal_and_a_revocation_after_a_forced_restore(fleet, has_new_key):
    fleet.wait_for_policy("west", fleet.complete_run()["released_version"])
    create_backup(fleet)
    fleet.stop_process("south")
    fleet.stop_process("west")
    fleet.run_command("sites", "revoke", "south")
    fleet.run_command("releases", "withdraw")
    fleet.wait_for_health("north", "release", lambda release: release == 2)
    fleet.stop_process("north")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.run_command("recover", "--force")
    if has_new_key:
        rotate_authority(fleet)
    fleet.start_agent("west")
    fleet.start_agent("north")
    wait_until(lambda: not has_policy(fleet, "west"), "the removal of the policy at west")
    # The withdrawal and the revocation are separate commits.
    wait_until(lambda: fleet.get_site("south")["status"] == "revoked", "the returned revocation")


@pytest.mark.parametrize("is_number_reused", [False, True])
def test_late_withdrawal_ends_a_held_policy_after_a_release_of_the_restored_cluster(fleet, is_number_reused):
    fleet.wait_for_policy("west", fleet.complete_run()["released_version"])
    create_backup(fleet)
    if is_number_reused:
        fleet.run_command("releases", "create", 1)
        fleet.wait_for_policy("west", 1)
    fleet.run_command("policy", "hold", machine="west")
    fleet.stop_process("south")
    fleet.stop_process("west")
    fleet.run_command("sites", "revoke", "south")
    fleet.run_command("releases", "withdraw")
    fleet.wait_for_health("north", "release", lambda release: release == 2 + is_number_reused)
    fleet.stop_process("north")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.run_command("recover", "--force")
    fleet.run_command("releases", "create", 2)
    fleet.start_agent("west")
    wait_until(lambda: fleet.run_command("policy", "show", machine="west")["latest"]["version"] == 2, "the release")
    assert has_policy(fleet, "west")
    fleet.start_agent("north")
    wait_until(lambda: fleet.get_site("south")["status"] == "revoked", "the return of the list")
    wait_until(lambda: not has_policy(fleet, "west"), "the removal of the policy at west")
    fleet.wait_for_policy("north", 2)
    fleet.run_command("policy", "resume", machine="west")
    fleet.wait_for_policy("west", 2)


def test_operator_withdraws_the_release_while_a_restore_waits_for_a_silent_site(fleet):
    fleet.complete_run()
    create_backup(fleet)
    for version in (1, 2):
        fleet.run_command("releases", "create", version)
    for name in ("south", "west"):
        fleet.wait_for_policy(name, 2)
    fleet.stop_process("south")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.run_command("releases", "withdraw")
    wait_until(lambda: not has_policy(fleet, "west"), "the removal of the policy at west")
    assert "south" in get_restore(fleet)["awaited_sites"]

    fleet.start_agent("south")
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore")
    wait_until(lambda: not has_policy(fleet, "south"), "the removal of the policy at south")
    assert fleet.run_command("status")["release"] is None
    assert fleet.run_command("releases", "rollback")["release"]["version"] == 2
    for name in ("south", "west"):
        fleet.wait_for_policy(name, 2)


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_withdrawal_after_a_forced_restore_ends_a_held_release_with_its_number(cluster, is_withdrawn):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    cluster.run_command("releases", "create", 1)
    cluster.wait_for_policy("north", 1)
    cluster.run_command("policy", "hold", machine="north")
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.run_command("recover", "--force")
    if is_withdrawn:
        cluster.run_command("releases", "withdraw")
    cluster.run_command("releases", "create", 2)
    cluster.start_agent("north")
    wait_until(lambda: cluster.run_command("policy", "show", machine="north")["latest"]["version"] == 2, "the release")
    assert has_policy(cluster, "north") != is_withdrawn


@pytest.mark.parametrize("is_withdrawn", [False, True])
def test_repeated_restore_keeps_the_decisions_of_an_unfinished_one(fleet, is_withdrawn):
    fleet.complete_run()
    create_backup(fleet)
    fleet.run_command("releases", "create", 1)
    for name in ("north", "south", "west"):
        fleet.wait_for_policy(name, 1)
    fleet.stop_process("south")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    if is_withdrawn:
        fleet.run_command("releases", "withdraw")
        wait_until(lambda: not has_policy(fleet, "north"), "the removal of the policy at north")
        fleet.wait_for_stored_release("north")
    wait_until(lambda: get_restore(fleet)["awaited_sites"] == ["south"], "the reports of north and west")
    run_and_wait_until_stored(fleet, "north", "sites", "revoke", "west")
    fleet.kill_process("west")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet, "backup", "--wait", "1s")
    fleet.start_agent("south")
    wait_until(lambda: get_restore(fleet) is None, "the end of the restore without west")

    assert fleet.get_site("west")["status"] == "revoked"
    if is_withdrawn:
        wait_until(lambda: not has_policy(fleet, "south"), "the removal of the policy at south")
        fleet.run_command("releases", "rollback")
    assert fleet.run_command("status")["release"]["version"] == 1
    for name in ("north", "south"):
        fleet.wait_for_policy(name, 1)


@pytest.mark.parametrize("is_holder_late", [False, True])
def test_forced_restore_keeps_the_withdrawal_of_an_unfinished_one(fleet, is_holder_late):
    fleet.wait_for_policy("north", fleet.complete_run()["released_version"])
    create_backup(fleet)
    run_and_wait_until_stored(fleet, "north", "keys", "revoke", "monitor", "monitor")
    fleet.stop_process("south")
    fleet.stop_process("west")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.run_command("releases", "withdraw")
    wait_until(lambda: not has_policy(fleet, "north"), "the withdrawal at north")
    fleet.wait_for_stored_release("north")
    if is_holder_late:
        fleet.stop_process("north")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    if not is_holder_late:
        wait_until(lambda: "north" not in get_restore(fleet)["awaited_sites"], "the report of north")
        fleet.stop_process("north")
    fleet.run_command("recover", "--force")
    fleet.start_agent("north")
    wait_until(lambda: fleet.run_command("status")["release"] is None, "the returned withdrawal")


@pytest.mark.parametrize("undone_version", [3, 1])
def test_rollback_after_a_forced_restore_keeps_a_held_release_that_precedes_its_target(cluster, undone_version):
    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    for version in (2, 3, 1):
        cluster.run_command("releases", "create", version)
    cluster.wait_for_policy("north", 1)
    cluster.run_command("policy", "hold", machine="north")
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    cluster.run_command("recover", "--force")
    for arguments in (["create", 2], ["create", undone_version], ["rollback"], ["create", 3]):
        cluster.run_command("releases", *arguments)
    cluster.start_agent("north")
    wait_until(lambda: cluster.run_command("policy", "show", machine="north")["latest"]["version"] == 3, "the release")
    assert has_policy(cluster, "north") == (undone_version != 1)


def test_held_release_ends_after_a_withdrawal_between_two_forced_restores(fleet):
    fleet.complete_run()
    create_backup(fleet)
    fleet.run_command("releases", "create", 1)
    fleet.wait_for_policy("west", 1)
    fleet.run_command("policy", "hold", machine="west")
    for name in SITES:
        fleet.stop_process(name)
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    fleet.run_command("recover", "--force")
    fleet.run_command("releases", "withdraw")
    fleet.start_agent("north")
    wait_until(lambda: not has_policy(fleet, "north"), "the withdrawal at north")

    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_until(lambda: "north" not in get_restore(fleet)["awaited_sites"], "the report of north")
    fleet.run_command("recover", "--force")
    fleet.run_command("releases", "create", 2)
    fleet.start_agent("west")
    wait_until(lambda: fleet.run_command("policy", "show", machine="west")["latest"]["version"] == 2, "the release")
    assert not has_policy(fleet, "west")


def test_newer_backup_recovers_the_history_of_a_cluster_restored_from_before_a_revocation(fleet):
    fleet.complete_run()
    create_backup(fleet)
    fleet.run_command("keys", "revoke", "monitor", "monitor")
    fleet.run_command("backup", fleet.root / "newer", *CONFIG, machine="b")
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the first restore")
    hashes = complete_run_at_all_sites(fleet)
    fleet.stop_process("south")
    fleet.run_command("sites", "revoke", "south")
    fleet.run_command("releases", "withdraw")
    for name in ("north", "west"):
        fleet.wait_for_health(name, "release", lambda release: release == 2)

    destroy_replicas(fleet, REPLICAS)
    shutil.rmtree(fleet.root / "backup")
    (fleet.root / "newer").rename(fleet.root / "backup")
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the second restore")
    assert list_version_hashes(fleet) == hashes
    assert fleet.get_site("south")["status"] == "revoked"
    assert fleet.run_command("status")["release"] is None
    assert fleet.complete_run()["published_count"] == 3


def test_status_during_a_restore_names_the_release_that_followed_the_backups_withdrawal(fleet):
    fleet.complete_run()
    fleet.run_command("releases", "withdraw")
    create_backup(fleet)
    fleet.stop_process("south")
    fleet.run_command("releases", "create", 2)
    fleet.wait_for_policy("north", 2)
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet)["awaited_sites"] == ["south"], "the reports of north and west")
    text = fleet.run_process("status").stdout
    assert fleet.run_command("status")["release"]["release"] == 3 and "own controllers" not in text
