"""`advise --live` as a process."""

import json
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
