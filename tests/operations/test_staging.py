"""Who gets a candidate, and for how long. tests/control/test_staged_releases.py covers the pilots' evidence."""

from deployment import SITES
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster
from test_several_tasks import CHILLER, add_chiller_site, add_chiller_task

from tools.harness.cluster import wait_until


def show_policy(fleet, name):
    return fleet.run_command("policy", "show", machine=name)


def wait_for_release(fleet, name, number):
    def is_usable():
        status = show_policy(fleet, name)
        return status["has_policy"] and not status["lease_problem"] and status["installed"]["release"] == number

    wait_until(is_usable, f"release {number} at {name}")


def wait_for_own_controller(fleet, name):
    wait_until(lambda: not show_policy(fleet, name)["has_policy"], f"the end of the policy at {name}")


def stage_candidate(fleet):
    """Gives all sites release 1, and north and south the candidate."""
    fleet.complete_run(2)
    fleet.run_command("sites", "tag", "north", "south", "--add", "pilot,coast")
    fleet.run_command("releases", "configure", "--first", "pilot", "--promote-after", "3d")
    assert fleet.complete_run(1)["release_outcome"] == "staged"
    for name, number in zip(SITES, (2, 2, 1), strict=True):
        wait_for_release(fleet, name, number)


def test_candidate_stays_at_the_pilots_until_it_is_promoted(fleet):
    assert "no site has the tag" in fleet.run_process("releases", "configure", "--first", "pilot").stderr
    assert "east is not enrolled" in fleet.run_process("sites", "tag", "north", "east", "--add", "pilot").stderr
    assert fleet.get_site("north")["tags"] == []
    stage_candidate(fleet)
    assert fleet.complete_run(1)["release_outcome"] == "waiting"
    assert "have a candidate" in fleet.run_process("releases", "configure", "--off").stderr
    for name in ("north", "south"):
        fleet.wait_for_health(name, "release", lambda release: release == 2)
    wait_until(lambda: fleet.run_process("status").stdout.count("does not run it in control mode") == 2, "the reports")

    fleet.run_command("sites", "tag", "south", "--remove", "pilot")
    wait_for_own_controller(fleet, "south")
    version = fleet.run_command("status")["candidate"]["version"]
    assert fleet.run_command("releases", "promote")["release"]["version"] == version
    for name in SITES:
        wait_for_release(fleet, name, 3)

    assert fleet.complete_run(1)["release_outcome"] == "staged"
    wait_for_release(fleet, "north", 4)
    fleet.run_command("policy", "hold", machine="north")
    assert fleet.run_command("releases", "rollback")["release"]["version"] == version
    wait_for_own_controller(fleet, "north")
    wait_for_release(fleet, "west", 5)
    assert "is_staged" not in (fleet.root / "west/data/history.jsonl").read_text()
    fleet.run_command("audit")


def test_recovery_keeps_the_staging_and_the_pilots_and_withholds_the_candidate(fleet):
    stage_candidate(fleet)
    create_backup(fleet)
    fleet.run_command("sites", "tag", "south", "--remove", "pilot")
    fleet.run_command("releases", "configure", "--first", "pilot", "--promote-after", "5d")
    wait_for_own_controller(fleet, "south")
    fleet.complete_run(1)
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the recovery")
    status = fleet.run_command("status")
    assert (status["candidate"]["release"], status["staging_policy"]["promote_after_seconds"]) == (2, 5 * 86_400)
    assert [fleet.get_site(name)["tags"] for name in SITES] == [["coast", "pilot"], ["coast"], []]
    for name in ("north", "south"):
        wait_for_own_controller(fleet, name)

    fleet.run_command("releases", "resume")
    for name, number in (("north", 2), ("west", 1)):
        wait_for_release(fleet, name, number)
    assert not show_policy(fleet, "south")["has_policy"]


def test_recovery_returns_pilots_that_were_chosen_after_the_backup(fleet):
    create_backup(fleet)
    fleet.add_site("east")
    fleet.run_command("sites", "tag", "north", "south", "--add", "early")
    fleet.run_command("releases", "configure", "--first", "early")
    fleet.run_command("sites", "tag", "north", "--add", "pilot")
    fleet.run_command("releases", "configure", "--first", "pilot")
    fleet.run_command("sites", "tag", "east", "--add", "pilot")
    fleet.complete_run(2)
    destroy_replicas(fleet, REPLICAS)
    restore_cluster(fleet)
    wait_until(lambda: get_restore(fleet) is None, "the end of the recovery")
    assert [site["id"] for site in fleet.run_command("sites", "list") if "pilot" in site["tags"]] == ["east", "north"]


def test_second_task_stages_its_releases_alone(deployment):
    def get_status():
        return deployment.run_command("status", *CHILLER, "--credentials", "viewer")

    deployment.start_cluster(names="a")
    deployment.run_command("cluster", "issue", "board", "--role", "viewer", "--credentials", "viewer")
    add_chiller_task(deployment)
    add_chiller_site(deployment)
    deployment.add_site("north")
    deployment.run_command("sites", "tag", "north", "cold", "--add", "pilot")
    deployment.run_command("releases", "configure", "--first", "pilot", *CHILLER)
    assert deployment.complete_run(2)["release_outcome"] == "released"
    assert deployment.start_run(2, *CHILLER, "--wait")["release_outcome"] == "staged"
    wait_for_release(deployment, "cold", 1)
    result = deployment.run_command("releases", "rollback", *CHILLER)
    assert (result["release"], result["candidate"], result["held"]) == (None, None, True)
    wait_for_own_controller(deployment, "cold")

    # The test sends the heartbeat of a pilot with an alarm.
    deployment.stop_process("cold")
    candidate = deployment.run_command("releases", "create", 2, *CHILLER)["candidate"]
    usage = {"release": 3, "version_hash": candidate["hash"], "control_seconds": 0, "alarm": "the loss budget is spent"}

    def is_rolled_back():
        assert deployment.call_as_site("cold", "POST", "/v1/poll", {"health": {"candidate_usage": usage}}).status == 200
        return get_status()["candidate"] is None

    wait_until(is_rolled_back, "the rollback")
    assert "site cold reports that the loss budget" in get_status()["last_change"]["description"]
    first_status = deployment.run_command("status")
    assert (first_status["release"]["release"], first_status["state"]["release_held"]) == (1, False)
