"""A site that receives a release before any merge has judged its log."""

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


def test_site_with_a_reversed_meter_adopts_no_release_before_its_first_merge(deployment):
    task_text = TASK.replace('name = "level"\n', 'name = "level"\nrole = "disturbance"\n')
    (deployment.root / "task/task.toml").write_text(task_text)
    deployment.start_cluster()
    for name in ["north", "south", "west", "east"]:
        add_metered_site(deployment, name, mean_inflow=600, meter_gain=1)
    deployment.complete_run()
    add_metered_site(deployment, "late", mean_inflow=400, meter_gain=-1)
    add_metered_site(deployment, "honest", mean_inflow=800, meter_gain=1)
    latest = wait_for_derivation(deployment, "late")
    assert not latest["adopted"] and "opposite way" in latest["reason"], latest
    assert wait_for_derivation(deployment, "honest")["adopted"]


def test_later_merge_replaces_the_effect_signs_of_the_release(deployment):
    def read_latest():
        return wait_for_derivation(deployment, "south")

    task_text = TASK.replace('name = "level"\n', 'name = "level"\nrole = "disturbance"\n')
    (deployment.root / "task/task.toml").write_text(task_text)
    deployment.start_cluster(names="a")
    add_metered_site(deployment, "north", mean_inflow=650, meter_gain=1)
    deployment.complete_run()
    deployment.run_command("releases", "hold")
    # These sites are on the other side of the optimum.
    for name in ["south", "west", "east"]:
        add_metered_site(deployment, name, mean_inflow=350, meter_gain=-1)
    for name in ["south", "west", "east"]:
        assert "opposite way" in wait_for_derivation(deployment, name)["reason"]
    deployment.complete_run()
    assert deployment.get_site("south")["statistics"]["last_diagnosis"] is None
    wait_until(lambda: "opposite way" not in read_latest()["reason"], "the end of the refusal")

    # The result also applies after a restart without the cluster.
    deployment.stop_process("south")
    deployment.stop_process("a")
    previous_ms = read_latest()["checked_at_ms"]
    deployment.start_agent("south")
    wait_until(lambda: read_latest()["checked_at_ms"] != previous_ms, "a derivation after the restart")
    assert "opposite way" not in read_latest()["reason"]


def test_merge_of_two_sites_keeps_the_refusal_of_a_reversed_meter(deployment):
    task_text = TASK.replace('name = "level"\n', 'name = "level"\nrole = "disturbance"\n')
    (deployment.root / "task/task.toml").write_text(task_text)
    deployment.start_cluster(names="a")
    # The quorum of four sites is three.
    for name in ["north", "south", "east", "center"]:
        add_metered_site(deployment, name, mean_inflow=600, meter_gain=1)
    deployment.complete_run()
    for name in ["south", "east", "center"]:
        deployment.run_command("sites", "suspend", name)
    add_metered_site(deployment, "west", mean_inflow=400, meter_gain=-1)
    version = deployment.complete_run()["released_version"]
    assert deployment.get_site("west")["statistics"]["last_diagnosis"] == "opposite_effect"
    for name, expected in [("west", True), ("north", False)]:
        deployment.wait_for_policy(name, version)
        assert ("opposite way" in wait_for_derivation(deployment, name)["reason"]) == expected


def test_merge_under_another_discount_keeps_the_refusal_of_a_reversed_meter(deployment):
    task_text = TASK.replace('name = "level"\n', 'name = "level"\nrole = "disturbance"\n')
    (deployment.root / "task/task.toml").write_text(task_text)
    deployment.start_cluster(names="a")
    for name, mean_inflow, meter_gain in [("north", 600, 1), ("south", 600, 1), ("west", 400, -1)]:
        add_metered_site(deployment, name, mean_inflow, meter_gain)
    deployment.wait_for_policy("west", deployment.complete_run()["released_version"])
    wait_until(lambda: wait_for_derivation(deployment, "west")["diagnosis"] == "opposite_effect", "the flag")
    deployment.run_command("releases", "hold")
    deployment.run_command("sites", "suspend", "south")
    (deployment.root / "discount.toml").write_text(task_text.replace("discount = 0.9", "discount = 0.8"))
    previous_ms = wait_for_derivation(deployment, "west")["checked_at_ms"]
    deployment.start_run(3, "--wait", "--task", "discount.toml")
    wait_until(lambda: wait_for_derivation(deployment, "west")["checked_at_ms"] != previous_ms, "a new derivation")
    latest = wait_for_derivation(deployment, "west")
    assert (latest["diagnosis"], latest["adopted"]) == ("opposite_effect", False), latest


def add_cost_column(rows):
    return [row | {"cost": -row["reward"]} for row in rows]


def train_single_site(cluster):
    """Returns the task's text and the released version."""
    task_text = TASK.replace('name = "level"\n', 'name = "level"\nrole = "disturbance"\n')
    (cluster.root / "task/task.toml").write_text(task_text)
    write_log(cluster.root / "task/reference.csv", add_cost_column(create_rows("reference")))
    cluster.start_cluster(names="a")
    cluster.invite_site("north", SITE_CONFIG.replace('"reward"', '"reward", "cost"'))
    write_log(cluster.root / "north/logs/log.csv", add_cost_column(create_metered_rows("north", 600, meter_gain=1)))
    assert cluster.enrol_site("north").returncode == 0
    cluster.start_agent("north")
    version = cluster.complete_run()["released_version"]
    assert "opposite way" not in wait_for_judged_reason(cluster, version, version)
    return task_text, version


def wait_for_judged_reason(cluster, version, diagnosis_version):
    def read_reason():
        record = wait_for_derivation(cluster, "north")
        return (record["version"], record.get("diagnosis_version")) == (version, diagnosis_version) and record["reason"]

    return wait_until(read_reason, f"version {version} with the diagnosis of version {diagnosis_version}")


def test_rollback_ignores_the_effects_under_another_task(deployment):
    task_text, version = train_single_site(deployment)
    (deployment.root / "cost.toml").write_text(task_text.replace('reward = "reward"', 'reward = "cost"'))
    later_version = deployment.start_run(3, "--wait", "--task", "cost.toml")["released_version"]
    wait_for_judged_reason(deployment, later_version, later_version)
    deployment.run_command("releases", "rollback")
    assert "opposite way" not in wait_for_judged_reason(deployment, version, later_version)


@pytest.mark.parametrize("restored_meter_gain", [1, -1])
def test_restored_site_ignores_the_effects_of_an_earlier_upload(deployment, restored_meter_gain):
    def write_site_log(meter_gain):
        write_log(deployment.root / "north/logs/log.csv", create_metered_rows("north", 600, meter_gain))

    train_single_site(deployment)
    deployment.stop_process("north")
    deployment.run_command("backup", deployment.root / "backup", "--config", "site.toml", machine="north")
    write_site_log(-1)
    deployment.start_agent("north")
    version = deployment.complete_run()["released_version"]
    assert "opposite way" not in wait_for_judged_reason(deployment, version, version)
    deployment.stop_process("north")
    shutil.rmtree(deployment.root / "north/data")
    deployment.run_command("restore", deployment.root / "backup", "--config", "site.toml", machine="north")
    write_site_log(restored_meter_gain)
    deployment.start_agent("north")
    assert ("opposite way" in wait_for_judged_reason(deployment, version, version)) == (restored_meter_gain == 1)


NO_EARLIER_MAJORITY = pytest.mark.xfail(
    strict=False, raises=pytest.fail.Exception, reason="journal/bugs/open/bug-merged-site-adopts-reversed-meter.md"
)


@pytest.mark.parametrize("is_reversed_after_merge", [pytest.param(False, marks=NO_EARLIER_MAJORITY), True])
def test_merged_site_with_a_reversed_meter_adopts_no_release(deployment, is_reversed_after_merge):
    task_text = TASK.replace('name = "level"\n', 'name = "level"\nrole = "disturbance"\n')
    (deployment.root / "task/task.toml").write_text(task_text)
    deployment.start_cluster(names="a")
    for name in ["north", "south"]:
        add_metered_site(deployment, name, mean_inflow=600, meter_gain=1)
    add_metered_site(deployment, "west", mean_inflow=400, meter_gain=1 if is_reversed_after_merge else -1)
    if not is_reversed_after_merge:
        deployment.stop_process("south")
    deployment.wait_for_policy("west", deployment.complete_run()["released_version"])
    deployment.stop_process("west")
    write_log(deployment.root / "west/logs/log.csv", create_metered_rows("west", mean_inflow=400, meter_gain=-1))
    previous_ms = wait_for_derivation(deployment, "west")["checked_at_ms"]
    deployment.start_agent("west")
    wait_until(lambda: wait_for_derivation(deployment, "west")["checked_at_ms"] != previous_ms, "a new derivation")
    if wait_for_derivation(deployment, "west")["adopted"]:
        pytest.fail("the site with a reversed meter adopted the release")
