"""Runs a first night's policies without any safeguard on the workloads of benchmarks/year."""

import os
import subprocess
import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from importlib import import_module
from pathlib import Path
from typing import get_args

import numpy as np
import pyarrow
import pyarrow.parquet
import tomli_w

from benchmarks.year.advisors import Advisor, create_session
from benchmarks.year.expressions import Expressions
from benchmarks.year.operation import Operation
from benchmarks.year.scenarios import draw_scenario
from benchmarks.year.workload import STEPS_PER_DAY, Controller, Site, Table, Workload

from .experiments import ROOT

SITE_COUNT = 12
# From winter to summer.
DAY_COUNT = 182


class UnlikeFleet:
    def __init__(self, name: str, constant_count: int | None, seed: int, binary: Path, directory: Path) -> None:
        """Writes a task directory. With `constant_count`, the task's site constants are hidden or irrelevant ones are
        added until the policy observes that many."""
        create_workload = import_module(f"benchmarks.year.workloads.{name}").Fleet
        field_binary = binary.parent / "examples/field_plant"
        self.workload: Workload = create_workload(seed, SITE_COUNT, directory / "cache", field_binary)
        self.sites = [self.workload.create_site(index) for index in range(SITE_COUNT)]
        self.task = self.workload.create_task(tomllib.loads((ROOT / "examples/district-heating/task.toml").read_text()))
        self.directory = directory
        if constant_count is not None:
            self.set_constant_count(constant_count, np.random.default_rng(seed))
        (directory / "task.toml").write_text(tomli_w.dumps(self.task))
        (directory / "sites").mkdir()
        for site in self.sites:
            self.write_site(site, binary)

    def set_constant_count(self, count: int, random: np.random.Generator) -> None:
        observations = self.task["observations"]
        constants = [variable for variable in observations if variable["name"] in self.sites[0].config["constants"]]
        for variable in constants[count:]:
            observations.remove(variable)
            self.task["inputs"].append({key: value for key, value in variable.items() if key != "role"})
        for index in range(len(constants), count):
            observations.append({"name": f"constant_{index}", "min": 0, "max": 3, "role": "disturbance"})
            for site in self.sites:
                site.config["constants"][f"constant_{index}"] = random.uniform(1, 2)

    def write_site(self, site: Site, binary: Path) -> None:
        config_path = self.directory / f"sites/{site.id}.toml"
        arrays = {name: pyarrow.array(values, mask=np.isnan(values)) for name, values in site.history.items()}
        arrays["timestamp"] = pyarrow.array(site.history["timestamp"].astype(np.int64), pyarrow.timestamp("s", "UTC"))
        pyarrow.parquet.write_table(pyarrow.table(arrays), config_path.with_suffix(".parquet"))
        config_path.write_text(tomli_w.dumps({"logs": [f"{site.id}.parquet"]} | site.config))
        if any("estimate" in variable for variable in self.task["inputs"]):
            options = [f"--config={config_path}", "--write-constants"]
            subprocess.run(
                [binary, "check-log", self.directory / "task.toml", *options], capture_output=True, check=True
            )

    def create_advisor(self, site: Site, policy_path: Path) -> Advisor:
        """Ignores `is_valid`, so the policy acts on every row with finite readings."""
        session = create_session(policy_path.read_bytes())
        # The observations need no inputs, and evaluating those would take most of the time.
        expressions = Expressions(self.task | {"inputs": []}, site.config)
        indices = {
            action["name"]: index
            for index, action in enumerate(self.task["actions"])
            if {action["name"], *action.get("requires", [])} <= set(site.history)
        }
        absent_values = {
            variable["name"]: np.nan
            for variable in self.task["observations"]
            if variable.get("optional") and variable["name"] not in site.history
        }

        def run_policy(row: dict[str, float]) -> Table:
            observation = np.array([expressions.compute_observation(absent_values | row)], dtype=np.float32)
            if np.isnan(observation).sum() > len(absent_values) or not row["flow"] > 0:
                return {"status": "declined"}
            (actions,) = session.run(["action"], {"observation": observation})
            return {"status": "ok", "setpoints": {name: actions.item(index) for name, index in indices.items()}}

        return run_policy

    def measure_plant(self, index: int, output_directory: Path, proposal_directory: Path) -> Table:
        """Returns the cost and the percentage of steps with a violation under each controller and each policy."""
        site = self.sites[index]
        scenario = draw_scenario("none", self.workload.seed, index, site.start_unix_seconds, None)

        def run_plant(controller: Controller, advisor: Advisor | None = None) -> tuple[float, float]:
            daily = Operation(self.workload, index, site, scenario, 0, controller).run_days(DAY_COUNT, advisor).daily
            return sum(daily["cost"]), 100 * sum(daily["violation"]) / (DAY_COUNT * STEPS_PER_DAY)

        return {controller: run_plant(controller) for controller in get_args(Controller)} | {
            "shared": run_plant("own", self.create_advisor(site, output_directory / f"sites/{site.id}/shared.onnx")),
            "adapted": run_plant("own", self.create_advisor(site, proposal_directory / f"{site.id}.onnx")),
        }

    def score_policies(self, output_directory: Path, proposal_directory: Path) -> Table:
        measure = partial(self.measure_plant, output_directory=output_directory, proposal_directory=proposal_directory)
        with ProcessPoolExecutor(min(SITE_COUNT, len(os.sched_getaffinity(0)))) as executor:
            plants = list(executor.map(measure, range(SITE_COUNT)))
        return {"controllers": {name: [plant[name] for plant in plants] for name in plants[0]}}
