"""Writes a task directory with mixed-quality logs from a Gymnasium environment."""

import argparse
import itertools
import json
import shutil
import sys
import tomllib
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

import gymnasium
import numpy as np
import pyarrow
import pyarrow.parquet
from check import FIRST_LOG_SEED, Controller, Vector, compute_returns, list_held_out_seeds, run_episode
from operators import HOPPER_EXPERT_RETURNS, HOPPER_RETURNS, Quality, sample_hopper_operator, sample_pendulum_operator

EXAMPLES_DIRECTORY = Path(__file__).parent
# Repeats over the sites: a quarter is skilled and a quarter is poor.
QUALITY_CYCLE = [Quality.SKILLED, Quality.AVERAGE, Quality.POOR, Quality.AVERAGE]
# The standard deviation of the logged action noise, as a fraction of the action limit.
NOISE_RANGES = {Quality.SKILLED: (0.1, 0.25), Quality.AVERAGE: (0.1, 0.25), Quality.POOR: (0.01, 0.03)}
REFERENCE_OPERATOR_COUNT = 8
REFERENCE_ROW_COUNT = 20_000
START_TIME = np.datetime64("2025-01-01", "us")


@dataclass(frozen=True)
class Example:
    task_name: str
    environment_id: str
    held_out_episode_count: int
    sample_operator: Callable[[Quality, np.random.Generator], Controller]

    def read_task_text(self) -> str:
        return (EXAMPLES_DIRECTORY / self.task_name / "task.toml").read_text()


EXAMPLES = {
    "pendulum": Example("pendulum", "Pendulum-v1", 500, sample_pendulum_operator),
    "hopper": Example("hopper", "Hopper-v5", 100, partial(sample_hopper_operator, HOPPER_RETURNS)),
    "hopper-expert": Example("hopper", "Hopper-v5", 100, partial(sample_hopper_operator, HOPPER_EXPERT_RETURNS)),
}


@dataclass(frozen=True)
class Operator:
    example: Example
    seed: int
    index: int

    def get_quality(self) -> Quality:
        return QUALITY_CYCLE[self.index % len(QUALITY_CYCLE)]

    def create_controller(self) -> Controller:
        return self.example.sample_operator(self.get_quality(), np.random.default_rng([self.seed, self.index, 0]))


def generate_log(operator: Operator, row_count: int) -> pyarrow.Table:
    """Logs whole episodes under `operator` with action noise, until there are at least `row_count` rows."""
    task = tomllib.loads(operator.example.read_task_text())
    environment, controller = gymnasium.make(operator.example.environment_id), operator.create_controller()
    rng = np.random.default_rng([operator.seed, operator.index, 1])
    limits = np.array([action["max"] for action in task["actions"]])
    deviations = limits * rng.uniform(*NOISE_RANGES[operator.get_quality()])

    def compute_noisy_action(observation: Vector) -> Vector:
        return np.asarray(rng.normal(controller(observation).clip(-limits, limits), deviations))

    steps, episodes = [], []
    for episode in itertools.count():
        episode_steps = list(run_episode(environment, compute_noisy_action, FIRST_LOG_SEED + int(rng.integers(2**28))))
        steps += episode_steps
        episodes += [f"{operator.index}-{episode}"] * len(episode_steps)
        if len(steps) >= row_count:
            break
    columns: dict[str, Any] = {
        "timestamp": pyarrow.array(
            START_TIME + np.arange(len(steps)) * round(task["step_seconds"] * 1e6), pyarrow.timestamp("us", "UTC")
        ),
        "episode": episodes,
        "reward": [step.reward for step in steps],
        "terminal": [step.is_terminal for step in steps],
    }
    values = np.array([[*step.observation, *step.action] for step in steps], dtype=np.float32)
    for variable, column in zip(task["observations"] + task["actions"], values.T, strict=True):
        columns[variable["name"]] = column
    return pyarrow.table(columns)


def evaluate_operator(operator: Operator) -> list[float]:
    """Returns the held-out returns of the operator without its action noise."""
    seeds = list_held_out_seeds(operator.example.held_out_episode_count)
    return compute_returns(gymnasium.make(operator.example.environment_id), operator.create_controller(), seeds)


def write_task_directory(example: Example, directory: Path, site_count: int, row_count: int, seed: int) -> None:
    (directory / "sites").mkdir(parents=True)
    operators = [Operator(example, seed, index) for index in range(site_count + REFERENCE_OPERATOR_COUNT)]
    site_operators = operators[:site_count]
    size_factors = np.minimum(1 + np.random.default_rng(seed).pareto(2, site_count), 10)
    row_counts = [int(row_count * factor) for factor in size_factors]
    row_counts += [REFERENCE_ROW_COUNT // REFERENCE_OPERATOR_COUNT] * REFERENCE_OPERATOR_COUNT
    with ProcessPoolExecutor() as executor:
        logs = list(executor.map(generate_log, operators, row_counts))
        returns = list(executor.map(evaluate_operator, site_operators))
    for index, log in enumerate(logs[:site_count]):
        pyarrow.parquet.write_table(log, directory / "sites" / f"site-{index:03}.parquet")
    pyarrow.parquet.write_table(pyarrow.concat_tables(logs[site_count:]), directory / "reference.parquet")

    # The commands name this interpreter, so that they work without an activated virtual environment.
    command = [sys.executable, "check.py", "--environment", example.environment_id, "--held-out"]
    command += ["--episodes", str(example.held_out_episode_count)]
    held_out = {"command": command, "best_logging_policy": max(returns, key=sum)}
    (directory / "held-out.json").write_text(json.dumps(held_out))
    shutil.copy(EXAMPLES_DIRECTORY / "check.py", directory)
    (directory / "task.toml").write_text(example.read_task_text().replace('"python3"', json.dumps(sys.executable)))
    for quality in Quality:
        means = [np.mean(returns[operator.index]) for operator in site_operators if operator.get_quality() == quality]
        if means:
            print(f"{quality.value} operators' held-out return: best {max(means):.1f}, median {np.median(means):.1f}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("example", choices=EXAMPLES)
    parser.add_argument("directory", type=Path, help="the task directory to create")
    parser.add_argument("--sites", type=int, default=24, help="number of sites (default: 24)")
    parser.add_argument("--rows", type=int, default=20_000, help="rows in the smallest log (default: 20000)")
    parser.add_argument("--seed", type=int, default=0, help="seed of the operators and logs (default: 0)")
    arguments = parser.parse_args()
    if arguments.sites < 1 or arguments.rows < 1 or arguments.seed < 0:
        parser.error("--sites and --rows must be positive, and --seed must not be negative")
    if arguments.directory.exists() and any(arguments.directory.iterdir()):
        parser.error(f"{arguments.directory} is not empty")
    example = EXAMPLES[arguments.example]
    write_task_directory(example, arguments.directory, arguments.sites, arguments.rows, arguments.seed)


if __name__ == "__main__":
    main()
