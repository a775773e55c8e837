"""The policy file at a plant: its derivation, and the engineer's control over it."""

import fcntl
import json
import os
import shutil
import subprocess

import onnxruntime
import pytest
from deployment import NEW_SENSOR, SITE_CONFIG, TASK, create_rows, write_log
from intermediaries import Relay
from test_recovery import destroy_replicas, get_restore, restore_cluster
from test_upgrade import released_fleet  # noqa: F401

from tools.harness.cluster import wait_until


def run_policy_command(cluster, *arguments):
    return cluster.run_command("policy", *arguments, machine="north")


def read_installed_version(cluster):
    path = cluster.root / "north/data/released/policy.onnx"
    return (
        int(onnxruntime.InferenceSession(path).get_modelmeta().custom_metadata_map["version"])
        if path.exists()
        else None
    )


def wait_for_latest_release(cluster, release):
    def get_latest_release():
        # The agent installs its first policy before it writes latest/.
        return (run_policy_command(cluster, "show")["latest"] or {}).get("release")

    wait_until(lambda: get_latest_release() == release, f"release {release}")


def test_engineer_holds_approves_and_withdraws_without_the_cluster(cluster):
    cluster.add_site("north")
    first_version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", first_version)
    run_policy_command(cluster, "hold")
    second_version = cluster.complete_run()["released_version"]
    wait_for_latest_release(cluster, 2)
    assert read_installed_version(cluster) == first_version
    cluster.wait_for_health("north", "is_held")
    assert cluster.get_site("north")["health"]["release"] == 1

    cluster.kill_processes()
    run_policy_command(cluster, "approve", 2)
    assert read_installed_version(cluster) == second_version
    run_policy_command(cluster, "withdraw")
    checked_at_ms = run_policy_command(cluster, "show")["latest"]["checked_at_ms"]
    cluster.start_agent("north")
    wait_until(lambda: run_policy_command(cluster, "show")["latest"]["checked_at_ms"] > checked_at_ms, "a derivation")
    assert read_installed_version(cluster) is None
    run_policy_command(cluster, "resume")
    assert read_installed_version(cluster) == second_version


@pytest.mark.parametrize("name", ["policy.supervisor.json", "policy.trial.json"])
def test_site_with_an_unreadable_state_trains_and_reports_that_it_derives_no_policy(cluster, name):
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    state_path = cluster.root / "north/data/released" / name
    state_path.write_text('{"format_version": 1, "ser')
    version = cluster.complete_run()["released_version"]
    wait_for_latest_release(cluster, 2)
    assert read_installed_version(cluster) is None
    cluster.wait_for_health("north", "problem", lambda problem: "state is unreadable" in (problem or ""))
    state_path.unlink()
    wait_until(lambda: read_installed_version(cluster) == version, f"the policy of version {version}")


def test_alliance_withdrawal_overrides_a_hold_and_survives_a_restart(cluster):
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    run_policy_command(cluster, "hold")
    cluster.run_command("releases", "withdraw")
    wait_for_latest_release(cluster, 2)
    assert read_installed_version(cluster) is None

    cluster.stop_process("north")
    assert "the alliance withdrew" in cluster.run_process("policy", "approve", machine="north").stderr
    run_policy_command(cluster, "resume")
    cluster.start_agent("north")
    cluster.wait_for_health("north", "release", lambda release: release == 2)
    assert cluster.get_site("north")["health"]["adoption"] == "no_policy"
    assert read_installed_version(cluster) is None


@pytest.mark.parametrize("command", ["rollback", "withdraw"])
def test_held_site_drops_a_policy_that_was_undone_while_it_was_offline(cluster, command):
    cluster.add_site("north")
    first_version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    run_policy_command(cluster, "hold")
    cluster.stop_process("north")
    cluster.run_command("releases", command)
    cluster.run_command("releases", "create", first_version)
    cluster.start_agent("north")
    wait_until(lambda: not run_policy_command(cluster, "show")["has_policy"], "the removal of the policy")


def test_rollback_to_a_higher_version_is_marked_in_the_policy_file(cluster):
    cluster.add_site("north")
    version = cluster.complete_run()["released_version"]
    cluster.run_command("releases", "create", version - 1)
    cluster.wait_for_policy("north", version - 1)
    cluster.run_command("releases", "rollback")
    session = onnxruntime.InferenceSession(cluster.wait_for_policy("north", version))
    assert session.get_modelmeta().custom_metadata_map["restored_release"] == "1"


def test_withdrawal_does_not_wait_for_the_sites_round(cluster):
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    # The import blocks on a named pipe, as on a network share that does not respond.
    directory = cluster.root / "north"
    (directory / "logs").rename(directory / "earlier-logs")
    os.mkfifo(directory / "logs")
    (directory / "data/task.toml").unlink()
    cluster.start_run(3)
    wait_until((directory / "data/task.toml").exists, "the start of the round")
    cluster.run_command("releases", "withdraw")
    wait_for_latest_release(cluster, 2)
    assert read_installed_version(cluster) is None


def test_withdrawn_policy_does_not_return_when_the_history_loses_its_last_record(cluster):
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.run_command("releases", "withdraw")
    wait_for_latest_release(cluster, 2)
    history = cluster.root / "north/data/history.jsonl"
    wait_until(lambda: '"is_withdrawal":true' in history.read_text(), "the withdrawal in the history")
    cluster.kill_processes()
    *lines, withdrawal = history.read_text().splitlines(keepends=True)
    assert json.loads(withdrawal)["release"]["release"]["is_withdrawal"]
    history.write_text("".join(lines))

    (cluster.root / "north.log").unlink()
    cluster.start_agent("north")
    wait_until(lambda: "no replica answered" in cluster.read_output("north"), "the agent's retry timeout")
    for name in "abc":
        cluster.start_node(name)
    wait_until(lambda: withdrawal in history.read_text(), "the withdrawal's record")
    assert "derived the site policy" not in cluster.read_output("north")


def test_policy_is_derived_again_from_a_longer_log_without_a_new_release(cluster):
    cluster.add_site("north")
    version = cluster.complete_run()["released_version"]
    policy = cluster.wait_for_policy("north", version)
    write_log(cluster.root / "north/data/recorded/today.csv", create_rows("today", first_row=600))
    cluster.run_command("releases", "hold")
    assert cluster.complete_run()["released_version"] is None
    wait_until(lambda: (cluster.root / "north/data/released/policy.onnx").read_bytes() != policy, "another policy")
    assert read_installed_version(cluster) == version
    record = json.loads((cluster.root / "north/data/import.json").read_text())
    assert (record["format_version"], record["report"]["transition_count"]) == (1, 1199)


def test_unusable_log_is_reported_before_the_first_run_and_cleared_when_corrected(cluster):
    cluster.prepare_site("north")
    write_log(cluster.root / "north/logs/log.csv", create_rows("north"), omitted_column="level")
    assert cluster.enrol_site("north").returncode == 0
    cluster.start_agent("north")
    cluster.wait_for_health("north", "problem")
    [entry] = cluster.run_command("status")["site_problems"]
    assert "lacks a column (level)" in entry["problem"]
    write_log(cluster.root / "north/logs/log.csv", create_rows("north"))
    cluster.wait_for_health("north", "problem", lambda problem: problem is None)
    assert cluster.run_command("runs", "list") == []


def test_status_names_a_plant_and_its_frozen_sensor_without_the_value(cluster):
    cluster.prepare_site("north")
    rows = create_rows("north", row_count=900)
    write_log(cluster.root / "north/logs/log.csv", rows[:600] + [row | {"level": 512.3} for row in rows[600:]])
    cluster.enrol_site("north").check_returncode()
    cluster.start_agent("north")
    assert cluster.wait_for_health("north", "live_problem") == "a sensor is frozen in the log's newest rows (level)"
    [entry] = cluster.run_command("status")["site_problems"]
    assert entry["site"] == "north" and "frozen" in entry["problem"]
    write_log(cluster.root / "north/logs/later.csv", create_rows("later", first_row=900))
    cluster.wait_for_health("north", "live_problem", lambda problem: problem is None)


def test_status_names_a_plant_whose_live_advice_has_long_been_declined(cluster):
    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    rows = create_rows("live", row_count=1200, first_row=600)
    write_log(cluster.root / "live.csv", rows[:200] + [row | {"level": 502.3} for row in rows[200:]])
    command = [cluster.binary, "advise", "--live", "--config", cluster.root / "north/site.toml"]
    subprocess.run(command, input=(cluster.root / "live.csv").read_bytes(), stdout=subprocess.DEVNULL, check=True)
    cluster.wait_for_health("north", "live_problem")
    [entry] = cluster.run_command("status")["site_problems"]
    assert entry["site"] == "north" and "readings of level" in entry["problem"] and "502" not in entry["problem"]


def test_release_whose_task_a_restore_lost_is_never_installed_beside_another_task(cluster):
    cluster.add_site("north")
    first_version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", first_version)
    released_directory = cluster.root / "north/data/released"
    cluster.stop_process("north")
    shutil.copytree(released_directory, cluster.root / "first-policy")
    cluster.start_agent("north")
    cluster.run_command("backup", "../backup", "--config", "coordinator.toml", machine="a")
    (cluster.root / "wider.toml").write_text(TASK + NEW_SENSOR)
    cluster.run_command("releases", "hold")
    version = cluster.start_run(3, "--task", "wider.toml", "--wait")["best"]["version"]
    cluster.run_command("releases", "create", version)
    cluster.wait_for_policy("north", version)
    destroy_replicas(cluster, "abc")
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    # The site loses its own copies of the task too, and has the first task's policy installed.
    cluster.stop_process("north")
    for name in ["released-task.bin", "task.toml"]:
        (cluster.root / "north/data" / name).unlink()
    for name in ["released", "latest", "tasks"]:
        shutil.rmtree(cluster.root / "north/data" / name)
    shutil.copytree(cluster.root / "first-policy", released_directory)
    assert (read_installed_version(cluster), (released_directory / "task.toml").read_text()) == (first_version, TASK)
    cluster.start_agent("north")
    wait_until(lambda: run_policy_command(cluster, "show")["latest"], "the derivation from the stored model")
    assert "needs the task with hash" in run_policy_command(cluster, "show")["installed"]["reason"]
    assert "needs the task with hash" in cluster.wait_for_health("north", "problem")
    assert read_installed_version(cluster) is None

    # The recovered decisions include the run, so a new download of the release brings its task.
    cluster.run_command("releases", "create", version)
    wait_until(lambda: read_installed_version(cluster) == version, "the policy")
    assert (cluster.root / "north/data/released/task.toml").read_text() == TASK + NEW_SENSOR


def add_flag(path, body):
    """Alters a poll's reply as if the round after the judged one had flagged the site."""
    if path != "/v1/poll":
        return body
    view = json.loads(body)
    for judgement in view["lease"]["judgements"]:
        judgement.update(finding="wrong_unit", effect_signs=None, round=judgement["round"] + 1)
    return json.dumps(view).encode()


def test_diagnosis_vetoes_the_policy_until_it_ends_and_survives_a_restart(cluster):
    def wait_for_diagnosis(expected):
        wait_until(lambda: run_policy_command(cluster, "show")["installed"]["diagnosis"] == expected, "a derivation")
        return run_policy_command(cluster, "show")["installed"]

    cluster.add_site("north")
    cluster.wait_for_policy("north", cluster.complete_run()["released_version"])
    cluster.stop_process("north")
    with Relay(cluster, cluster.root / "north/credentials") as relay:
        relay.alter_reply = add_flag
        (cluster.root / "north/site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{relay.address}"]\n')
        cluster.start_agent("north")
        record = wait_for_diagnosis("wrong_unit")
        wait_until(lambda: "wrong_unit" in (cluster.root / "north/data/state.json").read_text(), "the stored flag")
        cluster.kill_processes()
    (cluster.root / "north/site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{cluster.addresses["a"]}"]\n')
    cluster.start_agent("north")
    wait_until(lambda: wait_for_diagnosis("wrong_unit")["checked_at_ms"] > record["checked_at_ms"], "a derivation")
    assert "wrong_unit" in wait_for_diagnosis("wrong_unit")["reason"]
    for name in "abc":
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    cluster.complete_run()
    assert "wrong_unit" not in wait_for_diagnosis(None)["reason"]


def test_directory_of_the_previous_release_gets_a_site_policy_without_the_cluster(released_fleet):  # noqa: F811
    directory = released_fleet.root / "north/data"
    history = (directory / "history.jsonl").read_bytes()
    release = json.loads((directory / "released/release.json").read_text())
    assert run_policy_command(released_fleet, "show")["installed"].items() >= release.items()
    released_fleet.start_agent("north")
    wait_until(lambda: run_policy_command(released_fleet, "show")["latest"], "a derivation")
    assert read_installed_version(released_fleet) == release["version"]
    assert (
        json.loads((directory / "released/release.json").read_text()).items()
        >= (release | {"format_version": 1}).items()
    )
    assert (directory / "history.jsonl").read_bytes() == history


def test_problem_of_a_corrected_log_is_not_reported_while_the_next_derivation_is_pending(fleet):
    log_path = fleet.root / "north/logs/log.csv"
    write_log(log_path, create_rows("north"), omitted_column="level")
    fleet.complete_run()
    wait_until(lambda: (run_policy_command(fleet, "show")["latest"] or {}).get("problem"), "the stored problem")
    fleet.wait_for_health("north", "problem")
    # The cluster keeps this heartbeat after the restart, and the agent may have imported the first, complete log.
    fleet.wait_for_health("north", "transition_count", lambda count: count is None)
    fleet.stop_process("north")
    write_log(log_path, create_rows("north"))
    # The lock keeps the agent from storing a derivation.
    descriptor = os.open(fleet.root / "north/data", os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_EX)
        fleet.start_agent("north")
        fleet.wait_for_health("north", "transition_count")
        assert fleet.get_site("north")["health"]["problem"] is None
    finally:
        os.close(descriptor)
