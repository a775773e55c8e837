"""Alternates a fleet's nights and days. Each plant stays in one worker process for the whole run."""

import json
import shutil
import sys
import time
import tomllib
from argparse import Namespace
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from typing import Any

import tomli_w

from .nights import run_night
from .plant import Plant, run_command
from .workload import Table, Value, Workload

OPTIONS_FILE_NAME = "options.json"
# The plants of this worker process, by site index.
worker_plants: dict[int, Plant] = {}


def add_plant(options: Namespace, workload: Workload, task: Table, run_directory: Path, index: int) -> None:
    worker_plants[index] = Plant(options, workload, task, run_directory, index)


def call_plant(method: Callable[..., Value], arguments: tuple[Any, ...], index: int) -> Value:
    return method(worker_plants[index], *arguments)


def create_run_directory(options: Namespace, workload: Workload) -> Path:
    """Replaces an earlier run of the same workload and seed."""
    directory: Path = options.output / f"{workload.name}-{workload.seed}"
    if (directory / OPTIONS_FILE_NAME).exists():
        shutil.rmtree(directory)
    directory.mkdir(parents=True)
    (directory / OPTIONS_FILE_NAME).write_text(json.dumps(vars(options), default=str, indent=1))
    (directory / "logs").mkdir()
    return directory


def load_task(options: Namespace, workload: Workload, run_directory: Path) -> Table:
    if options.reuse_nights:
        # A policy runs only with the task that it was trained for.
        return tomllib.loads((options.reuse_nights / run_directory.name / "task.toml").read_text())
    run_command(options.pessimist, "init", "--template=district-heating", f"--output={run_directory / 'template'}")
    task = workload.create_task(tomllib.loads((options.template or run_directory / "template/task.toml").read_text()))
    return {key: value for key, value in task.items() if key != "constraints" or not options.no_constraints}


def run_fleet(options: Namespace, workload: Workload) -> Table:
    start_time, run_directory = time.monotonic(), create_run_directory(options, workload)
    task = load_task(options, workload, run_directory)
    (run_directory / "task.toml").write_text(tomli_w.dumps(task))
    indices = options.plants or range(options.sites)
    with ExitStack() as stack:
        workers = [stack.enter_context(ProcessPoolExecutor(1)) for _ in range(min(options.jobs, len(indices)))]

        def map_plants(function: Callable[..., Any], *arguments: Any) -> list[Any]:
            futures = [
                workers[rank % len(workers)].submit(function, *arguments, index) for rank, index in enumerate(indices)
            ]
            return [future.result() for future in futures]

        map_plants(add_plant, options, workload, task, run_directory)
        alliances = defaultdict(list)
        for task_directory, site_id in map_plants(call_plant, Plant.get_location, ()):
            alliances[task_directory].append(site_id)
        for task_directory in alliances:
            task_directory.mkdir()
            shutil.copy(run_directory / "task.toml", task_directory)
        map_plants(call_plant, Plant.write_site, ())
        threads, nights = stack.enter_context(ThreadPoolExecutor(options.jobs)), []
        for day in range(0, options.days, options.night_interval):
            futures = [threads.submit(run_night, options, *alliance, day) for alliance in alliances.items()]
            nights += [future.result() for future in futures]
            day_count = min(options.night_interval, options.days - day)
            map_plants(call_plant, Plant.run_days, (day_count,))
            print(
                f"{run_directory.name}: day {day + day_count}, {time.monotonic() - start_time:.0f} s", file=sys.stderr
            )
        plants = map_plants(call_plant, Plant.create_result, ())
    result = {"format_version": 1, "workload": workload.name, "seed": workload.seed, "plants": plants, "nights": nights}
    (run_directory / "result.json").write_text(json.dumps(result))
    return result
