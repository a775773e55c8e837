"""`advise --live` makes the decisions of `control` in advice and in shadow mode, since both run the supervisor."""

import json
import subprocess

import pytest
from heating_plant import TASK, format_time

pytestmark = pytest.mark.anyio

STEP_COUNT = 40


@pytest.fixture(scope="module")
def task_text():
    """A lag of the action shows to which step a row's setpoint is assigned."""
    observation = '    { name = "previous_setpoint", min = 60.0, max = 120.0, expression = "lag(setpoint, 1)" },\n'
    assert "]\nactions" in TASK
    return TASK.replace("]\nactions", observation + "]\nactions")


@pytest.mark.parametrize("mode", ["advice", "shadow"])
async def test_live_advice_equals_that_of_control_after_an_operators_setpoint(modbus_site, mode):
    site, setpoints = modbus_site, []
    site.start_control(mode=mode)
    pending_path = site.directory / "data/control/pending-row.json"
    for step in range(STEP_COUNT + 1):
        await site.wait_until(
            lambda: pending_path.exists() and format_time(site.plant.clock) in pending_path.read_text(), "a row"
        )
        if mode == "advice":
            await site.wait_for_poll("advice")
        setpoints.append(site.plant.values["setpoint"])
        site.plant.advance_step(115.0 if step == 10 else None)
        await site.publish_values()
    await site.stop_control()
    recorded_rows = site.read_recorded_rows()[:STEP_COUNT]
    (site.directory / "data/released/policy.supervisor.json").unlink(missing_ok=True)

    # A live row carries the setpoint and the reward of the step that it ends.
    rewards = [None, *(row["reward"] for row in recorded_rows)]
    lines = [
        json.dumps(row | {"setpoint": setpoint, "reward": reward})
        for row, setpoint, reward in zip(recorded_rows, setpoints, rewards, strict=False)
    ]
    command = [site.binary, "advise", "--config", site.directory / "control.toml", "--live", "--json"]
    output = subprocess.run(command, input="\n".join(lines), capture_output=True, text=True, check=True).stdout
    answers = [json.loads(line) for line in output.splitlines()]

    statuses = [row["pessimist_status"] for row in recorded_rows]
    assert [answer["status"] for answer in answers] == statuses
    is_advised = [status in ("ok", "limited") for status in statuses]
    assert len(statuses) == STEP_COUNT and all(is_advised[1:11]) and not is_advised[11]
    expected = [float(row["pessimist_advice_setpoint"] or 0) for row in recorded_rows]
    assert [(answer["setpoints"] or {}).get("setpoint", 0) for answer in answers] == pytest.approx(expected, abs=1e-3)


async def test_advice_resumes_within_two_fallbacks_of_an_operators_setpoint_jump(modbus_site):
    """The jump's cost may count as a sudden loss, and then the operator keeps control."""
    site, lines = modbus_site, []
    for step in range(140):
        lines.append(json.dumps(site.plant.values | {"timestamp": format_time(site.plant.clock)}))
        site.plant.advance_step(120.0 if step == 100 else None)
    command = [site.binary, "advise", "--config", site.directory / "site.toml", "--live", "--json"]
    output = subprocess.run(command, input="\n".join(lines), capture_output=True, text=True, check=True).stdout
    answers = output.splitlines()
    assert not any("the reward fell" in line or "is spent" in line for line in answers[:101] + answers[125:])
    assert any(json.loads(line)["setpoints"] for line in answers[125:])
