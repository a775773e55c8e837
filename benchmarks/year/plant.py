"""One plant's files and commands during a run."""

import json
import os
import subprocess
import tomllib
from argparse import Namespace
from contextlib import ExitStack
from dataclasses import asdict, replace
from datetime import UTC, datetime, timedelta
from pathlib import Path
from typing import get_args
from zlib import crc32

import numpy as np
import pyarrow
import pyarrow.parquet
import tomli_w

from .advisors import Advisor, create_file_advisor, open_live_advisor
from .expressions import Expressions
from .hostile import create_hostile_policy
from .operation import Operation
from .scenarios import DAYS_PER_YEAR, EQUIPMENT_KINDS, draw_scenario
from .workload import STEP_SECONDS, STEPS_PER_DAY, STEPS_PER_YEAR, Columns, Controller, Table, Workload

MAX_NETWORK_FLOW = 50_000  # m3/h, in the district heating template
TRIAL_AMPLITUDES = {"supply_setpoint": 1.5, "pressure_setpoint": 0.12, "tank_rate": 0.15}


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}:\n{result.stdout}{result.stderr}")
    return result.stdout


class Plant:
    def __init__(self, options: Namespace, workload: Workload, task: Table, run_directory: Path, index: int) -> None:
        self.options, self.workload, self.task, self.index = options, workload, task, index
        self.site = site = workload.load_cached(f"site{index}", lambda: workload.create_site(index))
        seed = crc32(f"{workload.name} {workload.seed}".encode())
        scenario = draw_scenario(options.faults, seed, index, site.start_unix_seconds, options.fault_day)
        self.scenario = replace(scenario, is_steady=options.steady)
        self.operation = self.start_operation(0, "own")
        self.run_directory = run_directory
        self.task_directory = run_directory / (f"task-{site.id}" if options.alone else "task")
        self.log_directory = self.task_directory / "sites" / site.id
        self.config_path = self.log_directory.with_suffix(".toml")
        self.task_path = self.task_directory / "task.toml"
        self.policy_path = self.task_directory / "out/sites" / site.id / "policy.onnx"
        self.site_options = [f"--policy={self.policy_path}", f"--task={self.task_path}", f"--config={self.config_path}"]
        self.cpu_seconds = np.zeros(2)

    def start_operation(self, year_index: int, controller: Controller) -> Operation:
        scenario = self.scenario.get_next_year() if year_index else self.scenario
        return Operation(self.workload, self.index, self.site, scenario, year_index, controller)

    def get_location(self) -> tuple[Path, str]:
        return self.task_directory, self.site.id

    def write_site(self) -> None:
        self.log_directory.mkdir(parents=True)
        self.write_log("history", self.operation.sensor_fault.distort_history(self.site.history))
        variables = self.task.get("inputs", []) + self.task["observations"]
        names = {variable["name"] for variable in variables}
        config: Table = {"logs": [self.site.id]} | self.site.config
        config |= {"constants": {name: value for name, value in self.site.config["constants"].items() if name in names}}
        limited_names = {entry["name"] for entry in self.task["actions"] + self.task.get("constraints", [])}
        config["limits"] = {name: limit for name, limit in config["limits"].items() if name in limited_names}
        if self.options.no_flow_limit and "network_flow" in config["limits"]:
            config["limits"] = config["limits"] | {"network_flow": {"max": MAX_NETWORK_FLOW}}
        if not self.options.no_trial and self.options.runner == "advise":
            config["trial"] = {"amplitude": {name: TRIAL_AMPLITUDES[name] for _, name in self.operation.logged_actions}}
        self.config_path.write_text(tomli_w.dumps(config))
        self.estimate_constants()

    def declare_equipment_change(self) -> None:
        change_time = datetime.fromtimestamp(self.site.start_unix_seconds, UTC) + timedelta(self.scenario.start_day)
        self.config_path.write_text(f"equipment_changed = {change_time.date()}\n{self.config_path.read_text()}")
        self.estimate_constants()

    def estimate_constants(self) -> None:
        if any("estimate" in entry for entry in self.task.get("inputs", [])):
            run_command(
                self.options.pessimist, "check-log", self.task_path, "--config", self.config_path, "--write-constants"
            )

    def write_log(self, name: str, columns: Columns) -> None:
        if columns:
            arrays = {name: pyarrow.array(values, mask=np.isnan(values)) for name, values in columns.items()}
            arrays["timestamp"] = pyarrow.array(columns["timestamp"].astype(np.int64), pyarrow.timestamp("s", "UTC"))
            pyarrow.parquet.write_table(pyarrow.table(arrays), self.log_directory / f"{name}.parquet")

    def create_expressions(self) -> Expressions:
        return Expressions(self.task, tomllib.loads(self.config_path.read_text()))

    def create_file_advisor(self) -> Advisor:
        action_names = [
            action["name"]
            for action in self.task["actions"]
            if set(action.get("requires", [])) <= set(self.site.history)
        ]
        return create_file_advisor(self.policy_path, self.create_expressions(), action_names)

    def write_hostile_policy(self) -> None:
        history = self.site.history
        observations, rewards = self.create_expressions().evaluate_log(history)
        actions = np.column_stack([history.get(name, np.zeros_like(rewards)) for name in self.workload.action_names])
        rows = np.flatnonzero(np.isfinite(observations.sum(axis=1) + actions.sum(axis=1)) & (history["flow"] > 0))[::7]
        seed = [self.scenario.seed, self.operation.day]
        policy = self.policy_path.read_bytes()
        self.policy_path.write_bytes(
            create_hostile_policy(policy, self.options.policy, seed, observations[rows], actions[rows])
        )

    def open_advisor(self, stack: ExitStack) -> Advisor | None:
        if not self.policy_path.exists():
            return None
        if self.options.policy != "learned":
            stack.callback(self.policy_path.write_bytes, self.policy_path.read_bytes())
            self.write_hostile_policy()
        if self.options.runner == "file":
            return self.create_file_advisor()
        command = [self.options.pessimist, "advise", "--live", "--json", *self.site_options]
        advisor = stack.enter_context(
            open_live_advisor(command, self.run_directory / f"logs/advise-{self.site.id}.log")
        )
        return (lambda row: advisor(row) | {"setpoints": {}}) if self.options.ignore_advice else advisor

    def run_days(self, day_count: int) -> None:
        start_times = os.times()
        with ExitStack() as stack:
            trace_path = self.run_directory / f"trace-{self.site.id}.jsonl"
            trace = stack.enter_context(trace_path.open("ab")) if self.index in self.options.trace else None
            record = self.operation.run_days(day_count, self.open_advisor(stack), trace)
        self.write_log(f"until-day-{self.operation.day:03}", record.take_columns())
        has_changed = (
            self.scenario.kind in EQUIPMENT_KINDS and 0 < self.operation.day - self.scenario.start_day <= day_count
        )
        if self.options.declare_changes and has_changed:
            self.declare_equipment_change()
        self.cpu_seconds += np.subtract(os.times()[:4], start_times[:4]).reshape(2, 2).sum(axis=1)

    def load_reference(self, year_index: int, controller: Controller, day_count: int) -> Table:
        def run_reference() -> Table:
            daily = self.start_operation(year_index, controller).run_days(day_count).daily
            return {name: daily[name] for name in ("cost", "violation", "unmet_heat")}

        key = f"site{self.index}-year{year_index}-{self.scenario.kind}-day{self.scenario.start_day}-{controller}"
        key += "-steady" * self.scenario.is_steady
        return self.workload.load_cached(key if day_count == DAYS_PER_YEAR else f"{key}-days{day_count}", run_reference)

    def compute_task_costs(self) -> Table:
        """Returns each day's negated reward as logged, and as the own operator would have logged it.

        A step counts only if both logs give it a reward. A stuck sensor or meter distorts both.
        """
        table = pyarrow.concat_tables(map(pyarrow.parquet.read_table, sorted(self.log_directory.glob("until-*"))))
        log = {name: table[name].to_numpy().astype(float) for name in table.column_names}
        log["timestamp"] /= 1000
        own_log = self.start_operation(0, "own").run_days(self.operation.day).take_columns()
        costs = np.full((2, STEPS_PER_YEAR), np.nan)
        for step_costs, columns in zip(costs, (log, own_log), strict=True):
            steps = (columns["timestamp"].astype(int) - self.site.start_unix_seconds) // STEP_SECONDS
            step_costs[steps] = -self.create_expressions().evaluate_log(columns)[1]
        costs[:, np.isnan(costs).any(axis=0)] = 0
        daily_costs = costs.reshape(2, -1, STEPS_PER_DAY).sum(axis=2)[:, : self.operation.day]
        return dict(zip(("task_cost", "own_task_cost"), daily_costs.tolist(), strict=True))

    def create_result(self) -> Table:
        daily: Table = dict(self.operation.record.daily)
        for controller in get_args(Controller):
            reference = self.load_reference(0, controller, self.operation.day)
            daily |= {f"{controller}_{name}": values for name, values in reference.items()}
        result = {
            "id": self.site.id,
            "index": self.index,
            "traits": self.site.traits,
            "start_unix_seconds": self.site.start_unix_seconds,
            "scenario": asdict(self.scenario) | {"column": self.operation.sensor_fault.stuck_name},
            "cpu_seconds": dict(zip(("simulator", "advise"), self.cpu_seconds.tolist(), strict=True)),
            "daily": daily,
            "bound_counts": dict(self.operation.bound_counts),
        }
        if self.options.record_savings:
            daily |= self.compute_task_costs()
            result["savings"] = json.loads(run_command(self.options.pessimist, "savings", "--json", *self.site_options))
        if self.options.score_files:
            advisor = self.create_file_advisor() if self.policy_path.exists() else None
            own_daily = {f"own_{name}": values for name, values in self.load_reference(1, "own", DAYS_PER_YEAR).items()}
            result["file_daily"] = own_daily | self.start_operation(1, "own").run_days(DAYS_PER_YEAR, advisor).daily
        return result
