"""Times a plant's commands on a simulated log and a trial of a given length."""

import asyncio
import csv
import json
import math
import struct
import subprocess
import sys
import time
from datetime import timedelta
from pathlib import Path
from typing import Any

import pyarrow.compute
import pyarrow.csv
import pyarrow.parquet
from pymodbus.server import ModbusTcpServer
from pymodbus.simulator import DataType, SimData, SimDevice

from tools.harness.cluster import find_free_address
from tools.harness.https import TIMEOUT_SECONDS

from .processes import Runner, Timings, time_commands

CONFIG_PATH = "field-out/state/sites/site-000/site.toml"
TRIAL = "\n[trial]\namplitude = { supply_setpoint = 1.5 }\n"
TRIAL_DAY_COUNT = 60
STEPS_PER_DAY = 288
CONTROL_STEP_COUNT = 288
# Each tag is an f64, in four registers.
TAG_REGISTER_COUNT = 4


def format_control_table(address: str, columns: list[str]) -> str:
    """The first column is the timestamp, which serves as the plant's clock."""
    setpoints = [name for name in columns if name.endswith(("_setpoint", "_rate"))]
    keys = ["clock", *(f"read.{name}" for name in columns[1:]), "enable", "write.heartbeat", "write.active"]
    keys += [f"write.setpoints.{name}" for name in setpoints]
    lines = ["[control]", 'mode = "control"', "poll_seconds = 0.001", "accelerated = true"]
    lines += [f'modbus = {{ address = "{address}", unit_id = 1 }}']
    point = '{{ holding = {}, type = "f64", word_order = "high_first" }}'
    lines += [f"{key} = {point.format(TAG_REGISTER_COUNT * index)}" for index, key in enumerate(keys)]
    return "\n".join(lines)


def append_text(path: Path, text: str) -> None:
    path.write_text(path.read_text() + text)


def repeat_log(path: Path, copy_count: int) -> pyarrow.Table:
    """Extends the log in `path` into the past, since `generate` writes at most two years."""
    log = pyarrow.parquet.read_table(path)
    timestamps = log["timestamp"]
    period = timestamps[-1].as_py() - timestamps[0].as_py() + timedelta(days=1) / STEPS_PER_DAY
    shifted = (pyarrow.compute.subtract(timestamps, index * period) for index in reversed(range(copy_count)))
    log = pyarrow.concat_tables([log.set_column(0, "timestamp", column) for column in shifted])
    pyarrow.parquet.write_table(log, path)
    return log


async def time_control_step(runner: Runner, rows: list[dict[str, Any]]) -> float:
    """Serves the next row at each poll. Returns the mean seconds per step, which include the server's own time."""
    poll_times: list[float] = []
    finished = asyncio.Event()

    async def handle_request(_: int, __: int, address: int, ___: int, registers: list[int], ____: object) -> None:
        if address == 0 and not finished.is_set():
            timestamp, *values = rows[len(poll_times)].values()
            values = [timestamp.timestamp(), *(math.nan if value is None else value for value in values), 1]
            words = struct.unpack(f">{TAG_REGISTER_COUNT * len(values)}H", struct.pack(f">{len(values)}d", *values))
            registers[: len(words)] = words
            poll_times.append(time.monotonic())
            if len(poll_times) == len(rows):
                finished.set()

    address = find_free_address()
    host, port = address.split(":")
    append_text(runner.directory / CONFIG_PATH, format_control_table(address, list(rows[0])))
    device = SimDevice(1, [SimData(0, count=256, values=0, datatype=DataType.REGISTERS)], action=handle_request)
    server = ModbusTcpServer(device, address=(host, int(port)))
    await server.serve_forever(background=True)
    process = runner.start_process(f"control --config {CONFIG_PATH}", stderr=sys.stderr.fileno())
    try:
        await asyncio.wait_for(finished.wait(), TIMEOUT_SECONDS)
    finally:
        process.terminate()
        await asyncio.to_thread(process.wait)
        await server.shutdown()
    return (poll_times[-1] - poll_times[0]) / (len(rows) - 1)


def record_trial(runner: Runner) -> None:
    """Sends trial.csv with the advised setpoints in force, as a plant would."""
    for name in ("supervisor", "trial"):
        (runner.directory / f"field-out/sites/site-000/policy.{name}.json").unlink()
    command = [str(runner.binary), "advise", "--live", "--json", "--config", CONFIG_PATH]
    pipe = subprocess.PIPE
    with (
        (runner.directory / "trial.csv").open() as log,
        subprocess.Popen(command, cwd=runner.directory, stdin=pipe, stdout=pipe, text=True) as process,
    ):
        assert process.stdin and process.stdout
        setpoints: dict[str, float] = {}
        for row in csv.DictReader(log):
            print(json.dumps(row | setpoints), file=process.stdin, flush=True)
            setpoints = json.loads(process.stdout.readline())["setpoints"] or {}


def time_plant_commands(runner: Runner, scale: float) -> Timings:
    """At a `scale` of 1, the log has one to two years and the trial 60 days. `compare` simulates 6 days."""
    trial_day_count = round(scale * TRIAL_DAY_COUNT)
    fleet = f"--form field --sites 3 --scale {min(scale, 1)}"
    runner.run_command(f"generate field {fleet}")
    log = repeat_log(runner.directory / "field/sites/site-000.parquet", math.ceil(scale))
    yield from time_commands(
        runner,
        "local field | --rounds 6 --output field-out",
        "evaluate field | field-out",
        f"compare --trial-days | {math.ceil(trial_day_count / 10)} {fleet} --rounds 6",
    )
    pyarrow.csv.write_csv(log, runner.directory / "export.csv")
    trial_rows = log[-trial_day_count * STEPS_PER_DAY : -CONTROL_STEP_COUNT]
    pyarrow.csv.write_csv(trial_rows, runner.directory / "trial.csv")
    append_text(runner.directory / CONFIG_PATH, TRIAL)
    config = f"--config {CONFIG_PATH}"
    yield from time_commands(
        runner,
        "init | export.csv --output draft --time-zone UTC",
        "init --task | field/task.toml export.csv --output site-draft --time-zone UTC",
        f"check-log --config | {CONFIG_PATH} field/task.toml export.csv",
        f"advise --config | {CONFIG_PATH}",
        f"advise --live <trial.csv | {config}",
    )
    record_trial(runner)
    yield from time_commands(
        runner,
        f"savings --config | {CONFIG_PATH}",
        "savings --summary | field-out/summary.json",
        f"dashboard --output | plant.html {config}",
    )
    yield "control (one step)", asyncio.run(time_control_step(runner, log[-CONTROL_STEP_COUNT:].to_pylist()))
    actions = ("show", "hold", "withdraw", "approve", "resume")
    yield from time_commands(runner, *(f"policy {action} | {config}" for action in actions))
