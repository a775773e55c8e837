"""Kills, pauses and disconnects `control` and `advise --live`, and checks each setpoint against the limits."""

import asyncio
import json
import random
import signal
import subprocess

import pytest
from alliance import SITE_CONFIG, create_detached_plant
from heating_plant import RAMP_PER_STEP, format_time
from servers import ModbusServer

pytestmark = pytest.mark.anyio

FAULTS = ["kill", "terminate", "pause", "disconnect"]
FAULT_COUNT = 12
# Closer outages would count as a sparse feed, whose gaps exhaust an account.
STEPS_BETWEEN_FAULTS = 6
# The policy asks for less than the minimum, which the own controller rarely does.
MIN_SETPOINT, MAX_SETPOINT = 85.04, 104.96
LIMITS = f"limits.setpoint = {{ min = {MIN_SETPOINT}, max = {MAX_SETPOINT}, ramp_per_hour = {2 * RAMP_PER_STEP} }}\n"


def list_faults(generator):
    return generator.sample(FAULTS * (FAULT_COUNT // len(FAULTS)), FAULT_COUNT)


def check_setpoints(directory, followed_steps):
    """Each of `followed_steps` is a Unix time, the setpoint in force, and the setpoint that the plant followed."""
    assert len(followed_steps) >= 2 * FAULT_COUNT
    assert any(setpoint < MIN_SETPOINT + 0.11 for *_, setpoint in followed_steps), "the minimum never applied"
    for _, in_force, setpoint in followed_steps:
        assert MIN_SETPOINT - 1e-4 <= setpoint <= MAX_SETPOINT and abs(setpoint - in_force) <= RAMP_PER_STEP + 1e-4
    lines = (directory / "data/released/policy.supervisor.json").read_text().splitlines()
    events = [event for line in lines[1:] for event in json.loads(line)["events"] if isinstance(event, dict)]
    recorded_times = {event["advice"]["microseconds"] // 10**6 for event in events if "advice" in event}
    assert {time for time, *_ in followed_steps} <= recorded_times


async def test_control_keeps_the_limits_and_its_journal_under_faults(site):
    generator, followed_steps = random.Random(0), []
    (site.directory / "site.toml").write_text(SITE_CONFIG + LIMITS)
    site.start_control()
    for fault in list_faults(generator):
        for _ in range(STEPS_BETWEEN_FAULTS):
            await site.wait_for_poll()
            if site.outputs["write_active"]:
                followed_steps.append((site.plant.clock, site.plant.setpoint, site.outputs["write_setpoint"]))
            await site.advance_step()
        # The fault hits a random phase of the step's first poll.
        await asyncio.sleep(generator.uniform(0, 0.02))
        if fault == "kill":
            site.kill_control()
        elif fault == "terminate":
            await site.stop_control()
        elif fault == "pause":
            site.process.send_signal(signal.SIGSTOP)
        else:
            await site.server.stop_server()
        for _ in range(generator.randint(1, 3)):
            site.plant.advance_step(None)
        if fault == "disconnect":
            await site.server.start_server()
        await site.publish_values()
        if fault == "pause":
            site.process.send_signal(signal.SIGCONT)
        elif fault != "disconnect":
            site.start_control()
        # A poll from before the fault may still add a heartbeat.
        await site.wait_for_poll()
    await site.stop_control()
    check_setpoints(site.directory, followed_steps)
    assert all(MIN_SETPOINT <= setpoint <= MAX_SETPOINT for *_, setpoint in site.setpoint_writes)


@pytest.mark.parametrize("seed", range(3))
def test_live_advice_keeps_the_limits_and_its_journal_under_faults(alliance, tmp_path, seed):
    generator, followed_steps, lines = random.Random(seed), [], []
    plant = create_detached_plant(alliance, tmp_path, ModbusServer).plant
    (tmp_path / "site.toml").write_text(SITE_CONFIG + LIMITS)
    command = [alliance.binary, "advise", "--config", tmp_path / "site.toml", "--live", "--json"]

    def start_process():
        return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def send_row():
        lines.append(json.dumps(plant.values | {"timestamp": format_time(plant.clock)}))
        print(lines[-1], file=process.stdin, flush=True)

    def read_setpoint():
        setpoint = (json.loads(process.stdout.readline())["setpoints"] or {}).get("setpoint")
        assert setpoint is None or MIN_SETPOINT - 1e-4 <= setpoint <= MAX_SETPOINT
        return setpoint

    process = start_process()
    try:
        for fault in list_faults(generator):
            for _ in range(STEPS_BETWEEN_FAULTS):
                send_row()
                if (setpoint := read_setpoint()) is not None:
                    followed_steps.append((plant.clock, plant.setpoint, setpoint))
                plant.advance_step(setpoint)
            if fault == "pause":
                process.send_signal(signal.SIGSTOP)
                for _ in range(backlog_count := generator.randint(1, 3)):
                    send_row()
                    plant.advance_step(None)
                process.send_signal(signal.SIGCONT)
            else:
                # The fault hits an unanswered row.
                send_row()
                if fault != "disconnect":
                    process.send_signal(signal.SIGKILL if fault == "kill" else signal.SIGTERM)
                process.communicate(lines[-1][:30])
                for _ in range(generator.randint(1, 3)):
                    plant.advance_step(None)
                process, backlog_count = start_process(), generator.randint(1, 4)
                print(*lines[-backlog_count:], sep="\n", file=process.stdin, flush=True)
            for _ in range(backlog_count):
                read_setpoint()
    finally:
        process.kill()
        process.communicate()
    check_setpoints(tmp_path, followed_steps)
