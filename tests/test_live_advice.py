"""`advise --live` as a process."""

import json
import shutil
import signal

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
    state = json.loads(state_path.read_text())["series"]["loop"]
    assert (state["latest_microseconds"], exit_code) == (1_000_000 * plant.rows[9]["timestamp"], 0)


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
