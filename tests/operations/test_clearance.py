"""An offset acts only with a clearance from a merge of at least three voters, or with a verified meter."""

import random
import shutil

import pytest
from deployment import SITE_CONFIG, TASK, create_rows, write_log

from tools.harness.cluster import wait_until


def create_metered_rows(name, mean_inflow, meter_gain):
    """The true cost rises with `inflow`, and the logged one by `meter_gain` times as much."""
    generator, rows = random.Random(name), create_rows(name, row_count=4000)
    level, offset = 500.0, 0.0
    for index, row in enumerate(rows):
        level += 0.05 * (500 - level) + generator.gauss(0, 8)
        offset = generator.gauss(0, 40) if index % 6 == 0 else offset
        cost = 100 + 0.2 * meter_gain * offset + 0.02 * level + generator.gauss(0, 0.5)
        row.update(level=level, inflow=mean_inflow + offset, reward=-cost)
    return rows


def add_metered_site(cluster, name, mean_inflow, meter_gain):
    cluster.prepare_site(name)
    write_log(cluster.root / name / "logs/log.csv", create_metered_rows(name, mean_inflow, meter_gain))
    assert cluster.enrol_site(name).returncode == 0
    cluster.start_agent(name)


def wait_for_derivation(cluster, name):
    return wait_until(lambda: cluster.run_command("policy", "show", machine=name)["latest"], f"a derivation at {name}")


def start_cluster(cluster):
    """Returns the task's text."""
    task_text = TASK.replace('name = "level"\n', 'name = "level"\nrole = "disturbance"\n')
    (cluster.root / "task/task.toml").write_text(task_text)
    cluster.start_cluster(names="a")
    return task_text


def derive_again(cluster, name, change_site=lambda: None):
    """Restarts the agent, which then derives its policy from the current log and lease."""
    cluster.stop_process(name)
    change_site()
    previous_ms = wait_for_derivation(cluster, name)["checked_at_ms"]
    cluster.start_agent(name)
    wait_until(lambda: wait_for_derivation(cluster, name)["checked_at_ms"] != previous_ms, "a new derivation")
    return wait_for_derivation(cluster, name)


def wait_for_adoption(cluster, name):
    wait_until(lambda: wait_for_derivation(cluster, name)["adopted"], f"the adoption at {name}")


def test_late_site_adopts_only_after_a_merge_and_not_with_a_reversed_meter(deployment):
    start_cluster(deployment)
    for name in ["north", "south", "west", "east"]:
        add_metered_site(deployment, name, mean_inflow=600, meter_gain=1)
    deployment.complete_run()
    add_metered_site(deployment, "late", mean_inflow=400, meter_gain=-1)
    add_metered_site(deployment, "honest", mean_inflow=800, meter_gain=1)
    assert [wait_for_derivation(deployment, name)["verdict"] for name in ["late", "honest"]] == ["uncleared"] * 2
    # The clearance needs no new release.
    deployment.run_command("releases", "hold")
    deployment.require_all_sites()
    deployment.complete_run()
    wait_for_adoption(deployment, "honest")
    latest = derive_again(deployment, "late")
    assert latest["diagnosis"] and latest["verdict"] in ("uncleared", "vetoed"), latest


def test_later_merge_clears_sites_that_oppose_the_pilot_of_the_release(deployment):
    start_cluster(deployment)
    add_metered_site(deployment, "north", mean_inflow=650, meter_gain=1)
    deployment.complete_run()
    deployment.run_command("releases", "hold")
    # These sites are on the other side of the optimum.
    for name in ["south", "west", "east"]:
        add_metered_site(deployment, name, mean_inflow=350, meter_gain=-1)
    for name in ["south", "west", "east"]:
        assert wait_for_derivation(deployment, name)["verdict"] == "uncleared"
    deployment.require_all_sites()
    deployment.complete_run()
    wait_for_adoption(deployment, "south")

    # The clearance also applies after a restart without the cluster.
    deployment.stop_process("a")
    assert derive_again(deployment, "south", lambda: deployment.reboot_site("south"))["adopted"]


@pytest.mark.parametrize("is_task_changed", [False, True])
def test_merge_of_two_sites_clears_no_reversed_meter_and_keeps_a_clearance(deployment, is_task_changed):
    task_text = start_cluster(deployment)
    for name, mean_inflow, meter_gain in [("north", 600, 1), ("south", 600, 1), ("west", 400, -1)]:
        add_metered_site(deployment, name, mean_inflow, meter_gain)
    deployment.require_all_sites()
    deployment.complete_run()
    wait_until(lambda: wait_for_derivation(deployment, "west")["diagnosis"] == "opposite_effect", "the flag")
    deployment.run_command("releases", "hold")
    for name in ["south", "silent-0"]:
        deployment.run_command("sites", "suspend", name)
    discount = 0.8 if is_task_changed else 0.9
    (deployment.root / "next.toml").write_text(task_text.replace("discount = 0.9", f"discount = {discount}"))
    deployment.start_run(3, "--wait", "--task", "next.toml")
    assert derive_again(deployment, "west")["verdict"] == "uncleared"
    assert derive_again(deployment, "north")["verdict"] in ("adopted", "insufficient_evidence")


def test_fleet_of_two_adopts_only_with_a_verified_meter(deployment):
    start_cluster(deployment)
    add_metered_site(deployment, "north", mean_inflow=800, meter_gain=1)
    add_metered_site(deployment, "west", mean_inflow=400, meter_gain=-1)
    deployment.complete_run()
    for name in ["north", "west"]:
        latest = wait_for_derivation(deployment, name)
        assert latest["verdict"] == "uncleared" and "meter_verified" in latest["reason"], latest
    path = deployment.root / "north/site.toml"
    assert derive_again(deployment, "north", lambda: path.write_text(SITE_CONFIG + "meter_verified = true\n"))[
        "adopted"
    ]
    assert deployment.run_command("policy", "show", machine="north")["lease_problem"] is None


def test_plant_that_opposes_the_fleet_adopts_once_its_meter_is_verified(deployment):
    start_cluster(deployment)
    # The log of west is also that of an honest plant beyond its optimum.
    for name, mean_inflow, meter_gain in [("north", 600, 1), ("south", 600, 1), ("west", 400, -1)]:
        add_metered_site(deployment, name, mean_inflow, meter_gain)
    deployment.require_all_sites()
    deployment.complete_run()
    assert "opposite way" in wait_for_derivation(deployment, "west")["reason"]
    path = deployment.root / "west/site.toml"
    assert derive_again(deployment, "west", lambda: path.write_text(SITE_CONFIG + "meter_verified = true\n"))["adopted"]


def test_clearance_covers_only_the_effects_that_agree_with_its_merge(deployment):
    def replace_log(meter_gain):
        write_log(deployment.root / "west/logs/log.csv", create_metered_rows("west", 800, meter_gain))

    def restore_site():
        shutil.rmtree(deployment.root / "west/data")
        deployment.run_command("restore", deployment.root / "backup", "--config", "site.toml", machine="west")

    start_cluster(deployment)
    for name, mean_inflow in [("north", 600), ("south", 600), ("west", 800)]:
        add_metered_site(deployment, name, mean_inflow, meter_gain=1)
    deployment.wait_for_health("west", "transition_count")
    deployment.run_command("backup", deployment.root / "backup", "--config", "site.toml", machine="west")
    deployment.require_all_sites()
    deployment.complete_run()
    wait_for_adoption(deployment, "west")
    assert "opposite way" in derive_again(deployment, "west", lambda: replace_log(-1))["reason"]

    # The backup is from before the site's first upload.
    deployment.reboot_site("west")
    restore_site()
    deployment.start_agent("west")
    assert "opposite way" in wait_for_derivation(deployment, "west")["reason"]
    assert derive_again(deployment, "west", lambda: replace_log(1))["adopted"]


def test_rollback_to_a_reversed_reward_column_ends_the_clearance_of_a_later_column(deployment):
    def write_columns(path, rows, net_rows):
        write_log(path, [row | {"net": net_row["reward"]} for row, net_row in zip(rows, net_rows, strict=True)])

    write_columns(deployment.root / "task/reference.csv", create_rows("reference"), create_rows("reference"))
    task_text = start_cluster(deployment)
    for name, meter_gain in [("north", 1), ("south", 1), ("west", -1)]:
        deployment.invite_site(name, SITE_CONFIG.replace('"reward"', '"reward", "net"'))
        logs = [create_metered_rows(name, 600, gain) for gain in (meter_gain, 1)]
        write_columns(deployment.root / name / "logs/log.csv", *logs)
        deployment.enrol_site(name).check_returncode()
        deployment.start_agent(name)
    deployment.require_all_sites()
    version = deployment.complete_run()["released_version"]
    (deployment.root / "net.toml").write_text(task_text.replace('reward = "reward"', 'reward = "net"'))
    deployment.wait_for_policy("west", deployment.start_run(3, "--wait", "--task", "net.toml")["released_version"])
    assert "opposite way" not in wait_for_derivation(deployment, "west")["reason"]
    deployment.run_command("releases", "rollback")
    for name, expected in [("west", True), ("north", False)]:
        deployment.wait_for_policy(name, version)
        assert (wait_for_derivation(deployment, name)["verdict"] == "uncleared") == expected
