"""Holds, rollbacks, withdrawals and changed tasks, as the plants see them."""

import json
import time

import onnxruntime
from deployment import NEW_SENSOR, TASK, create_rows, write_log

from tools.harness.cluster import wait_until


def fail_run(fleet, round_count):
    """Returns the error of a run that must fail."""
    result = fleet.run_process(
        "runs", "start", "--rounds", round_count, "--settings", json.dumps(fleet.settings), "--wait"
    )
    assert result.returncode == 1, result.stdout
    return result.stderr


def test_edited_task_replaces_the_release_only_with_a_trained_policy_that_is_no_worse(fleet):
    assert fleet.complete_run()["released_version"] == 3
    edited_task = TASK.replace("discount = 0.9", "discount = 0.8").replace('log = "reference.csv"', "")
    fleet.activate_task({"task.toml": edited_task})
    assert "no trained policy" in fail_run(fleet, 1)

    old_task_hash = fleet.run_command("versions", "show", 3)["manifest"]["task_hash"]
    fleet.activate_task({"check.sh": f'grep -q {old_task_hash} "$1" && echo 2 || echo 1'})
    assert fleet.complete_run()["release_outcome"] == "not_better"
    assert fleet.run_command("status")["release"]["version"] == 3
    fleet.activate_task({"check.sh": "echo 1"})
    assert fleet.complete_run()["release_outcome"] == "released"


def test_narrower_limit_replaces_a_release_that_scores_higher(fleet):
    old_task_hash = fleet.complete_run()["task_hash"]
    fleet.activate_task({"check.sh": f'grep -q {old_task_hash} "$1" && echo 2 || echo 1'})
    fleet.activate_task(
        {"task.toml": TASK.replace('"inflow"\nmin = 0.0\nmax = 1000.0', '"inflow"\nmin = 0.0\nmax = 999.0')}
    )
    run = fleet.complete_run()
    assert run["task_hash"] != old_task_hash
    assert run["release_outcome"] == "released"


def test_new_column_with_a_constraint_is_left_to_the_operator(fleet):
    fleet.complete_run()
    observation = '[[observations]]\nname = "half"\nexpression = "level / 2"\nmin = 0.0\nmax = 500.0\n'
    constraint = '[[constraints]]\nname = "overflow"\nexpression = "half"\nmax = 500.0\n'
    fleet.activate_task({"task.toml": f"{TASK}\n{observation}{constraint}"})
    assert "could not compare" in fail_run(fleet, 3)


def test_gate_refuses_only_a_drop_of_over_two_percent_and_the_night_succeeds(fleet):
    for score, expected_status in [(1000, "published"), (979, "refused"), (981, "published")]:
        # Only the initial policy has no coverage. Every other policy keeps its first score.
        script = f"""grep -q coverage "$1" || {{ echo 999; exit; }}
            path={fleet.control_directory}/score-$(b2sum <"$1" | cut -c 1-16)
            echo {score} >>"$path"
            head -n 1 "$path"
        """
        # A small step can repeat a candidate that the previous run refused.
        for path in fleet.control_directory.glob("score-*"):
            if path.read_text().startswith("979"):
                path.unlink()
        fleet.activate_task({"check.sh": script})
        fleet.settings["seed"] = score
        fleet.run_command("runs", "start", "--rounds", 3, "--settings", json.dumps(fleet.settings), "--wait")
        rounds = fleet.run_command("runs", "show")["rounds"]
        assert [record["round"] - rounds[0]["round"] for record in rounds] == [0, 1, 2]
        outcomes = [(record["candidate_score"], record["status"]) for record in rounds]
        # A step below the model's grid leaves the policy, and so its score, unchanged.
        assert {*outcomes, (1000, "published")} == {(score, expected_status), (1000, "published")}
        published_scores = [published_score for published_score, status in outcomes if status == "published"]
        assert published_scores == sorted(published_scores, reverse=True)
        assert fleet.run_command("runs", "list")[0]["published_count"] == len(published_scores)


def test_withdrawal_reaches_the_plants_and_outlasts_the_next_run(fleet):
    version = fleet.complete_run()["released_version"]
    policy = fleet.wait_for_policy("north", version)
    expected = {"release": None, "held": True, "candidate": None, "staging_policy": None}
    assert fleet.run_command("releases", "withdraw") == expected
    fleet.wait_for_health("north", "release", lambda release: release == 2)
    assert fleet.complete_run()["release_outcome"] == "held"
    path = fleet.root / "north/data/released/policy.onnx"
    assert not path.exists()

    fleet.run_command("releases", "rollback")
    fleet.wait_for_health("north", "release", lambda release: release == 3)
    assert path.read_bytes() == policy


def test_rollback_restores_the_policy_file_and_holds_it(fleet):
    first_version = fleet.complete_run()["released_version"]
    first_policy = fleet.wait_for_policy("north", first_version)
    assert fleet.wait_for_policy("north", fleet.complete_run()["released_version"]) != first_policy

    result = fleet.run_command("releases", "rollback")
    assert (result["release"]["release"], result["release"]["version"], result["held"]) == (3, first_version, True)
    assert fleet.wait_for_policy("north", first_version) == first_policy
    assert fleet.complete_run()["released_version"] is None

    fleet.run_command("releases", "resume")
    fleet.start_run(10_000)
    fleet.wait_for_rounds(3)
    assert fleet.wait_for_policy("north", first_version) == first_policy, "a mid-run version reached the plant"
    assert fleet.run_command("runs", "cancel")["run"]["status"] == "cancelled"
    assert len(fleet.run_command("releases", "list")) == 3
    fleet.wait_for_policy("north", fleet.complete_run()["released_version"])


def test_run_that_reaches_its_deadline_releases_its_best_version(fleet):
    run = fleet.start_run(10_000, "--finish-within", "15s", "--wait")
    assert run["status"] == "deadline_reached"
    fleet.wait_for_policy("north", run["best"]["version"])


def test_new_sensor_starts_a_new_policy_and_names_the_site_without_it(fleet):
    def count_inputs(version):
        return onnxruntime.InferenceSession(fleet.wait_for_policy("north", version)).get_inputs()[0].shape[1]

    write_log(fleet.root / "west/logs/log.csv", create_rows("west"), omitted_column="outflow")
    assert count_inputs(fleet.complete_run()["released_version"]) == 1

    fleet.activate_task({"task.toml": TASK + NEW_SENSOR})
    assert "could not compare version 7" in fail_run(fleet, 3)
    assert fleet.run_command("status")["release"]["version"] == 3
    fleet.run_command("releases", "create", 7)
    assert count_inputs(7) == 2
    assert (fleet.root / "north/data/released/task.toml").read_text() == TASK + NEW_SENSOR
    kinds = [version["manifest"]["kind"] for version in fleet.run_command("versions", "list")]
    assert kinds == 2 * ["initial", "merged", "merged", "merged"]
    assert "lacks a column (outflow)" in fleet.wait_for_health("west", "problem")
    fleet.run_command("audit")


def test_scratch_file_of_the_check_prevents_no_release_after_an_outage_at_the_finish_time(fleet):
    fleet.activate_task({"check.sh": "echo >>calls.log; echo 1\n"})
    run = fleet.start_run(10_000, "--finish-within", "30s")
    wait_until(lambda: fleet.run_command("runs", "list")[0]["best"], "a trained version")
    for node in "abc":
        fleet.kill_process(node)
    wait_until(lambda: time.time() * 1000 > run["finish_by_ms"], "the finish-by time")
    for node in "abc":
        fleet.start_node(node)
    fleet.wait_for_nodes(3)
    fleet.run_process("runs", "wait", run["run"])
    assert fleet.run_command("runs", "list")[0]["release_outcome"] == "released"
