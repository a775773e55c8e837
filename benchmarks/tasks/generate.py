"""Writes a case's task directory: generate.py CASE DIRECTORY --seed SEED."""

import argparse
import json
import sys
from pathlib import Path
from typing import NamedTuple

import numpy as np
import pyarrow
import pyarrow.csv
import pyarrow.parquet
from calibrate import CALIBRATION_PATH
from cases import CASES, Case
from check import SIMULATORS, compute_held_out_returns
from simulation import LOG_SEED, Array, Noise, get_bounds, run_episode


class Operator(NamedTuple):
    rule: Array
    exploration: float


def create_operator(case: Case, index: int, generator: np.random.Generator) -> Operator:
    """Of every four operators, one is skilled, two are average, and one is poor and nearly deterministic."""
    simulator_type = SIMULATORS[case.simulator]
    optimal = np.array(json.loads(CALIBRATION_PATH.read_text())[case.simulator]["skilled_rule"])
    average, poor = np.array(simulator_type.average_rule), np.array(simulator_type.poor_rule)
    skilled = optimal + generator.uniform(0.1, 0.4) * (average - optimal)
    rule, noise_factor = [(skilled, 1.0), (average, 1.0), (poor, 0.05), (average, 1.0)][index % 4]
    return Operator(
        generator.normal(rule, 0.2 * np.array(simulator_type.rule_deviations)), noise_factor * case.exploration
    )


def simulate_log(case: Case, operator: Operator, row_count: int, generator: np.random.Generator) -> pyarrow.Table:
    """Simulates about `row_count` rows of one new plant, with a series for each episode."""
    simulator_type = SIMULATORS[case.simulator]
    episode_count = -(-row_count // simulator_type.episode_step_count)
    plant = Noise(int(generator.integers(LOG_SEED, 2**62)), 1, episode_count).draw_plants()
    simulator = simulator_type(plant, Noise(int(generator.integers(LOG_SEED, 2**62)), episode_count))
    low, high = get_bounds(simulator.action_limits)
    rule_controller = simulator_type.create_rule_controller(operator.rule)
    noise = action = generator.normal(size=(len(low), episode_count))

    def compute_action(observation: Array) -> Array:
        nonlocal noise, action
        if simulator.step_index % case.hold_step_count == 0:
            innovation = generator.normal(0, np.sqrt(1 - case.noise_correlation**2), noise.shape)
            noise = case.noise_correlation * noise + innovation
            action = rule_controller(observation) + operator.exploration * (high - low) * noise
            if case.level_count:
                spacing = (high - low) / (case.level_count - 1)
                action = low + spacing * np.round((action - low) / spacing)
        return action

    observation, actions, reward, is_terminal, is_running = (
        np.stack(values, axis=-1) for values in zip(*run_episode(simulator, compute_action), strict=True)
    )
    episode_index, step_index = np.nonzero(is_running)
    milliseconds = step_index * round(1000 * simulator.step_seconds)
    columns = {
        "timestamp": np.datetime64("2024-01-01") + milliseconds.astype("timedelta64[ms]"),
        "episode": episode_index,
        "reward": case.reward_scale * reward[is_running] + case.reward_offset,
        "terminal": is_terminal[is_running],
    }
    names = [*simulator.observation_limits, *simulator.action_limits]
    return pyarrow.table(columns | dict(zip(names, np.vstack([observation, actions])[:, is_running], strict=True)))


def format_task(case: Case, command: list[str]) -> str:
    simulator_type = SIMULATORS[case.simulator]
    text = f'name = "{case.simulator}"\nstep_seconds = {simulator_type.step_seconds}\n'
    text += f"discount = {case.discount or simulator_type.discount}\n"
    text += '\n[columns]\nseries = "episode"\n' + ('terminal = "terminal"\n' if simulator_type.can_fail else "")
    for name, (low, high) in simulator_type.observation_limits.items():
        margin = (case.limit_factor - 1) * (high - low)
        text += f'\n[[observations]]\nname = "{name}"\nmin = {low - 0.1 * margin}\nmax = {high + 0.9 * margin}\n'
    for name, (low, high) in simulator_type.action_limits.items():
        text += f'\n[[actions]]\nname = "{name}"\nmin = {low}\nmax = {high}\n'
    text += f"\n[reference]\ncommand = {json.dumps(command)}\n"
    return text + ('log = "reference.parquet"\n' if case.has_reference_log else "")


def write_task_directory(case: Case, directory: Path, seed: int) -> Array:
    """Returns the held-out returns of the best site's rule, which runs without noise, holding or quantisation."""
    simulator_type, generator = SIMULATORS[case.simulator], np.random.default_rng([LOG_SEED, seed])
    (directory / "sites").mkdir(parents=True)
    operators = [create_operator(case, index, generator) for index in range(case.site_count)]
    write_table, suffix = (pyarrow.csv.write_csv, "csv") if case.is_csv else (pyarrow.parquet.write_table, "parquet")
    for index, operator in enumerate(operators):
        log = simulate_log(case, operator, round(case.row_count * generator.lognormal(0, 0.5)), generator)
        write_table(log, directory / "sites" / f"site-{index:02}.{suffix}")
    if case.has_reference_log:
        logs = [simulate_log(case, create_operator(case, index, generator), 1200, generator) for index in range(8)]
        logs = [log.set_column(1, "episode", [log[1].to_numpy() + 1000 * index]) for index, log in enumerate(logs)]
        pyarrow.parquet.write_table(pyarrow.concat_tables(logs), directory / "reference.parquet")

    command = [sys.executable, str(Path(__file__).resolve().with_name("check.py")), case.simulator]
    score_offset = case.reward_offset * simulator_type.episode_step_count
    task = format_task(case, [*command, f"--scale={case.reward_scale}", f"--offset={score_offset}"])
    (directory / "task.toml").write_text(task)
    controllers = (simulator_type.create_rule_controller(operator.rule) for operator in operators)
    best_returns = max((compute_held_out_returns(simulator_type, rule) for rule in controllers), key=np.sum)
    ceiling = json.loads(CALIBRATION_PATH.read_text())[case.simulator]["ceiling"]
    held_out = {"command": [*command, "--held-out"], "best_logging_policy": best_returns.tolist(), "ceiling": ceiling}
    (directory / "held-out.json").write_text(json.dumps(held_out))
    return best_returns


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=CASES)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    write_task_directory(CASES[arguments.case], arguments.directory, arguments.seed)
