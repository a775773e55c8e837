"""Evaluates a task's expressions without the product, as a plant that runs the policy file must."""

import math
from collections import defaultdict, deque
from datetime import datetime
from typing import Any
from zoneinfo import ZoneInfo

import numpy as np

from .scenarios import Array
from .workload import Columns, Table


def compile_expression(text: str) -> Any:
    return compile(f"({text.replace('^', '**')})", "task.toml", "eval")


class Expressions:
    def __init__(self, task: Table, config: Table) -> None:
        self.task, self.time_zone = task, ZoneInfo(config["format"]["time_zone"])
        self.variables = [*task.get("inputs", []), *task["observations"], *task["actions"]]
        self.observation_names = [variable["name"] for variable in task["observations"]]
        constants = config.get("constants", {})
        self.programs = {
            variable["name"]: compile_expression(variable["expression"])
            for variable in self.variables
            if "expression" in variable and variable["name"] not in constants
        }
        # An absent optional column reads 0.
        self.defaults = {variable["name"]: 0.0 for variable in self.variables} | constants
        self.defaults |= {"pi": math.pi, "step_hours": task["step_seconds"] / 3600}
        self.scalar_functions = {"sin": math.sin, "cos": math.cos, "lag": self.delay_value}
        self.delay_lines: defaultdict[int, deque[float]] = defaultdict(deque)
        self.lag_index = 0

    def get_hour_of_day(self, unix_seconds: float) -> float:
        time = datetime.fromtimestamp(unix_seconds, self.time_zone)
        return time.hour + time.minute / 60

    def delay_value(self, value: float, step_count: int) -> float:
        """Each call of `lag` within a row has its own delay line."""
        line = self.delay_lines[self.lag_index]
        self.lag_index += 1
        line.append(value)
        return line.popleft() if len(line) > step_count else math.nan

    def compute_observation(self, row: dict[str, float]) -> list[float]:
        """Takes consecutive rows."""
        values, self.lag_index = self.defaults | row, 0
        values["hour_of_day"] = self.get_hour_of_day(row["timestamp"])
        for name, program in self.programs.items():
            values[name] = eval(program, self.scalar_functions, values)
        return [values[name] for name in self.observation_names]

    def evaluate_log(self, columns: Columns) -> tuple[Array, Array]:
        """Returns the observations and the rewards, with NaN where a value is missing or out of range."""

        def shift_column(column: Array, step_count: int = -1) -> Array:
            is_consecutive = (
                columns["timestamp"] - np.roll(columns["timestamp"], step_count)
                == step_count * self.task["step_seconds"]
            )
            return np.where(is_consecutive, np.roll(column, step_count), np.nan)

        functions = {"sin": np.sin, "cos": np.cos, "min": np.minimum, "max": np.maximum}
        values = self.defaults | columns | {"lag": shift_column, "next": shift_column}
        values["hour_of_day"] = np.array([self.get_hour_of_day(time) for time in columns["timestamp"].tolist()])
        for variable in self.variables:
            name = variable["name"]
            column = eval(self.programs[name], functions, values) if name in self.programs else values[name]
            column = np.broadcast_to(column, columns["timestamp"].shape)
            is_reset = name.endswith("_meter") & (column < shift_column(column, 1))
            values[name] = np.where((column < variable["min"]) | (column > variable["max"]) | is_reset, np.nan, column)
        rewards = eval(compile_expression(self.task["reward"]["expression"]), functions, values)
        return np.column_stack([values[name] for name in self.observation_names]), rewards
