"""`advise --live` as a process."""

import json
import shutil
import signal
import subprocess
import time

import pytest
from test_advice import TASK, LiveAdvisor, Plant, run_night, select_policy


@pytest.fixture(scope="module")
def trained_directory(binary, tmp_path_factory):
    directory = tmp_path_factory.mktemp("live")
    (directory / "sites").mkdir()
    (directory / "task.toml").write_text(TASK)
    _, plant = (Plant(directory / f"sites/{name}.csv", value) for name, value in [("a", 95), ("c", 115)])
    run_night(binary, directory)
    return directory, plant


@pytest.mark.parametrize("signal_number", [signal.SIGTERM, signal.SIGINT])
def test_a_termination_signal_stores_the_newest_step(binary, trained_directory, signal_number):
    directory, plant = trained_directory
    state_path = directory / "out/sites/c/policy.supervisor.json"
    state_path.unlink(missing_ok=True)
    with LiveAdvisor(binary, select_policy(directory)) as advisor:
        for row in plant.rows[:10]:
            advisor.request_advice(row)
        advisor.send_signal(signal_number)
        exit_code = advisor.wait(timeout=60)
    steps = [json.loads(line)["step"] for line in state_path.read_text().splitlines()[1:]]
    assert (steps, exit_code) == ([row["timestamp"] // 300 for row in plant.rows[:10]], 0)
    monitors = json.loads(state_path.with_name("policy.monitors.json").read_text())
    assert monitors["series"]["loop"]["supervisor"]["previous"]["step_index"] == steps[-1]


@pytest.fixture
def trial_options(trained_directory, tmp_path):
    for path in ("task.toml", "out/sites/c/policy.onnx"):
        shutil.copy(trained_directory[0] / path, tmp_path)
    (tmp_path / "site.toml").write_text("trial.amplitude.supply = 1.5\n")
    return [*select_policy(tmp_path, "policy.onnx"), "--config", tmp_path / "site.toml"]


def test_only_rows_of_the_present_get_setpoints(binary, trained_directory, trial_options, monkeypatch):
    monkeypatch.delenv("PESSIMIST_CLOCK")
    rows = trained_directory[1].rows[:60]
    shift = int(time.time()) // 300 * 300 - rows[48]["timestamp"]
    with LiveAdvisor(binary, trial_options) as advisor:
        answers = [advisor.request_advice(row | {"timestamp": row["timestamp"] + shift}) for row in rows]
    assert all("max_delay_seconds" in answer["reason"] for answer in answers[:24])
    assert all(answer["status"] != "declined" for answer in answers[26:49])
    assert all("in the future" in answer["reason"] for answer in answers[52:])


def test_an_unknown_clock_is_refused(binary, trial_options, monkeypatch):
    monkeypatch.setenv("PESSIMIST_CLOCK", "simulated")
    result = subprocess.run([binary, "advise", "--live", *trial_options], input="", capture_output=True, text=True)
    assert result.returncode == 1 and "PESSIMIST_CLOCK" in result.stderr


def test_edited_limits_apply_to_the_next_row(binary, trained_directory, tmp_path):
    directory, plant = trained_directory
    for path in ("task.toml", "out/sites/c/policy.onnx"):
        shutil.copy(directory / path, tmp_path)
    config_path, rows, trial = tmp_path / "site.toml", iter(plant.rows), "trial.amplitude.supply = 1.5\n"
    config_path.write_text(trial)
    with LiveAdvisor(binary, [*select_policy(tmp_path, "policy.onnx"), "--config", config_path]) as advisor:

        def request_advice(config_text):
            config_path.write_text(config_text)
            return advisor.request_advice(next(rows))

        minimum = next(filter(None, (advisor.request_advice(row)["setpoints"] for row in rows)))["supply"] + 3
        limits = f"limits.supply.min = {minimum}\n"
        assert request_advice(trial + limits)["setpoints"]["supply"] >= minimum
        for text, cause in [
            ("", "the file is empty"),
            (trial + "[limits", "TOML parse error"),
            (trial + "limits.suply.min = 90", '"suply"'),
            (trial + "limits.supply.min = 9\nformat.columns.supply.scale = 10", "[format]"),
        ]:
            advice = request_advice(text)
            assert not advice["setpoints"] and cause in advice["reason"]
        assert request_advice(trial + limits)["setpoints"]["supply"] >= minimum
        config_path.unlink()
        assert advisor.request_advice(next(rows))["setpoints"]["supply"] >= minimum
        # A file without the limit may be partly written.
        advice = request_advice(trial)
        assert not advice["setpoints"] and "the end of the file is missing" in advice["reason"]
        assert request_advice(limits + trial)["setpoints"]["supply"] >= minimum
        assert request_advice(trial)["setpoints"]["supply"] < minimum
        assert "below its minimum of 13" in request_advice(trial + "limits.comfort.min = 13")["reason"]
