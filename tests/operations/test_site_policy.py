"""The policy file at a plant: its derivation, and the engineer's control over it."""

import json
import os

import onnxruntime
from deployment import create_rows, write_log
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
    wait_until(lambda: run_policy_command(cluster, "show")["latest"]["release"] == release, f"release {release}")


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
    cluster.kill_processes()
    history = cluster.root / "north/data/history.jsonl"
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
