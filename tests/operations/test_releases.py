"""Holds, rollbacks and changed tasks, as the plants see them."""

import onnxruntime
from deployment import NEW_SENSOR, TASK, create_rows, write_log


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

    for name in "abc":
        (fleet.root / name / "task/task.toml").write_text(TASK + NEW_SENSOR)
    run = fleet.complete_run()
    assert count_inputs(run["released_version"]) == 2
    assert (fleet.root / "north/data/released/task.toml").read_text() == TASK + NEW_SENSOR
    kinds = [version["manifest"]["kind"] for version in fleet.run_command("versions", "list")]
    assert kinds == 2 * ["initial", "merged", "merged", "merged"]
    assert "lacks a column (outflow)" in fleet.wait_for_health("west", "problem")
    fleet.run_command("audit")
