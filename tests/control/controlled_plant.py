"""A simulated plant with its watchdog logic, a server, and a `pessimist control` process, in accelerated time."""

import asyncio
import collections
import csv
import subprocess
import time

import heating_plant
import pytest

from tools.harness.cluster import find_free_address
from tools.harness.faketime import FAKETIME_LIBRARY, build_faketime_preload
from tools.harness.https import TIMEOUT_SECONDS


class ControlledPlant:
    def __init__(self, binary, directory, plant, server_type):
        self.binary, self.directory, self.plant = binary, directory, plant
        self.server = server_type(find_free_address(), directory, self.handle_write)
        self.outputs, self.write_counts = {}, collections.Counter()
        # (clock, the setpoint in force, the written setpoint)
        self.setpoint_writes = []
        self.is_enabled, self.is_accelerated, self.process = True, True, None
        self.poll_seconds, self.environment = 0.002, None
        # Texts in the generated config, and their replacements.
        self.config_edits = {}

    async def __aenter__(self):
        await self.server.start_server()
        await self.publish_values()
        return self

    async def __aexit__(self, *_):
        if self.process:
            self.kill_control()
            print(*self.read_output().splitlines()[-30:], sep="\n")
        await self.server.stop_server()

    def handle_write(self, name, value):
        self.outputs[name] = value
        self.write_counts[name] += 1
        if name == "write_setpoint":
            self.setpoint_writes.append((self.plant.clock, self.plant.setpoint, value))

    def format_config(self, mode, timeout_seconds):
        point = self.server.format_point
        lines = ["[control]", f"poll_seconds = {self.poll_seconds}", f"timeout_seconds = {timeout_seconds}"]
        lines += [f'mode = "{mode}"'] * bool(mode) + [f"{name} = {point(name)}" for name in ("enable", "clock")]
        lines += ["accelerated = true"] * self.is_accelerated + [self.server.format_settings(), "[control.read]"]
        lines += [f"{name} = {point(name)}" for name in self.plant.values]
        for table in ("write", "advice"):
            lines += [f"[control.{table}]", f"setpoints.setpoint = {point(f'{table}_setpoint')}"]
            lines += [f"{name} = {point(f'{table}_{name}')}" for name in ("heartbeat", "active")]
        return "\n".join(lines)

    def set_clock_offset(self, seconds):
        """Shifts the system time of the next process."""
        if not FAKETIME_LIBRARY:
            pytest.skip("needs libfaketime")
        self.environment = {
            "LD_PRELOAD": build_faketime_preload(self.directory),
            "FAKETIME": f"{seconds:+}",
            "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        }

    def start_control(self, mode="control", timeout_seconds=TIMEOUT_SECONDS, arguments=()):
        config = (self.directory / "site.toml").read_text() + self.format_config(mode, timeout_seconds)
        for old, new in self.config_edits.items():
            assert old in config
            config = config.replace(old, new)
        (self.directory / "control.toml").write_text(config)
        with (self.directory / "control.log").open("a") as log:
            command = [self.binary, "control", "--config", self.directory / "control.toml", *arguments]
            self.process = subprocess.Popen(command, stderr=log, env=self.environment)

    def kill_control(self):
        self.process.kill()
        self.process.wait()

    async def stop_control(self):
        self.process.terminate()
        await self.wait_until(lambda: self.process.poll() is not None, "the exit")

    def read_output(self):
        return (self.directory / "control.log").read_text()

    def read_recorded_rows(self):
        paths = sorted((self.directory / "data/recorded").glob("*.csv"))
        return [row for path in paths for row in csv.DictReader(path.read_text().splitlines()[1:])]

    async def wait_until(self, is_reached, description):
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not is_reached():
            assert self.process.poll() is None or is_reached(), f"control exited before {description}"
            assert time.monotonic() < deadline, f"timeout while waiting for {description}"
            await asyncio.sleep(0.001)

    async def wait_for_output(self, text):
        await self.wait_until(lambda: text in self.read_output(), text)

    async def wait_for_poll(self, table="write"):
        """The first heartbeat may follow a read that preceded this call."""
        target = self.write_counts[f"{table}_heartbeat"] + 2
        await self.wait_until(lambda: self.write_counts[f"{table}_heartbeat"] >= target, "a heartbeat")

    async def publish_values(self):
        for name, value in (self.plant.values | {"enable": self.is_enabled, "clock": self.plant.clock}).items():
            await self.server.set_value(name, value)

    async def advance_step(self, is_heartbeat_alive=True):
        """Applies the plant's rule for remote setpoints, and returns the step's cost."""
        if is_heartbeat_alive:
            await self.wait_for_poll()
        is_remote = is_heartbeat_alive and self.is_enabled and self.outputs["write_active"]
        cost = self.plant.advance_step(self.outputs["write_setpoint"] if is_remote else None)
        await self.publish_values()
        return cost

    async def set_elapsed_share(self, share):
        """Moves the clock to a `share` of the current step."""
        await self.server.set_value("clock", self.plant.clock + share * heating_plant.STEP_SECONDS)
        await self.wait_for_poll()

    async def finish_step(self):
        """Returns the step's recorded row."""
        await self.advance_step()
        await self.wait_for_poll()
        return self.read_recorded_rows()[-1]

    async def advance_until(self, is_reached):
        for _ in range(heating_plant.STEPS_PER_DAY):
            await self.advance_step()
            await self.wait_for_poll()
            if is_reached():
                return
        raise AssertionError("the policy did not act within a day")

    async def advance_until_active(self):
        await self.advance_until(lambda: self.outputs["write_active"])

    async def check_writes(self):
        """Each written setpoint is within the limits, and is the advice in exactly one recorded row."""
        await self.wait_for_poll()
        writes = list(self.setpoint_writes)
        await self.advance_step()
        await self.wait_for_poll()
        rows = self.read_recorded_rows()
        advice = {row["timestamp"]: row["pessimist_advice_setpoint"] for row in rows}
        assert writes and len(advice) == len(rows)
        for clock, previous, value in writes:
            assert heating_plant.MIN_SETPOINT <= value <= heating_plant.MAX_SETPOINT
            assert abs(value - previous) <= heating_plant.RAMP_PER_STEP + 1e-4
            assert abs(float(advice[heating_plant.format_time(clock)]) - value) <= 0.101
