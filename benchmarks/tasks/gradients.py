"""Compares the ensemble's action gradients after a night with a simulator's, which come from finite differences."""

import argparse
import copy
import json
import subprocess
import tempfile
from itertools import pairwise
from pathlib import Path

import numpy as np
from cases import CASES
from check import SIMULATORS, load_policy
from generate import write_task_directory
from simulation import HELD_OUT_SEED, Array, Controller, Noise, Simulator, get_bounds

PLANT_COUNT, TIME_COUNT, HORIZON_FACTOR = 512, 12, 3
# The change of an action, as a fraction of its range.
DIFFERENCE = 0.005
STANDARD_ERROR_EDGES = [0, 0.5, 1, 2, 4, np.inf]


def advance_plants(simulator: Simulator, policy: Controller, change: Array | float = 0.0) -> tuple[Array, Array]:
    """Returns the observation and the reward of one step."""
    observation = np.stack(simulator.get_observation()).clip(*get_bounds(simulator.observation_limits))
    reward = simulator.apply_action((policy(observation) + change).clip(*get_bounds(simulator.action_limits)))
    simulator.step_index += 1
    return observation, reward


def compute_return(simulator: Simulator, policy: Controller, change: Array) -> Array:
    """Returns the discounted return of a copy of `simulator` whose first action differs by `change`."""
    simulator, discount = copy.deepcopy(simulator), 1 - (1 - simulator.discount) / HORIZON_FACTOR
    total = advance_plants(simulator, policy, change)[1]
    for step in range(1, simulator.episode_step_count // 2):
        total = total + discount**step * advance_plants(simulator, policy)[1]
    return total


def measure_gradients(simulator_type: type[Simulator], policy: Controller) -> tuple[Array, Array]:
    """Returns states that `policy` visits on held-out plants, and the true action gradients there."""
    noise = Noise(HELD_OUT_SEED, PLANT_COUNT)
    simulator = simulator_type(noise.draw_plants(), noise)
    low, high = get_bounds(simulator.action_limits)
    changes = DIFFERENCE * np.diag((high - low)[:, 0])[:, :, None]
    observations, gradients = [], []
    for _ in range(TIME_COUNT):
        for _ in range(simulator.episode_step_count // TIME_COUNT + 4):
            advance_plants(simulator, policy)
        returns = [[compute_return(simulator, policy, sign * change) for change in changes] for sign in (1, -1)]
        gradients.append((np.array(returns[0]) - np.array(returns[1])).T)
        observations.append(advance_plants(simulator, policy)[0].T)
    return np.vstack(observations), np.vstack(gradients)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("case", choices=[name for name in CASES if not SIMULATORS[CASES[name].simulator].can_fail])
    parser.add_argument("--binary", default="target/release/examples/gradients", help="default: %(default)s")
    parser.add_argument("--rounds", default="40")
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    simulator_type = SIMULATORS[CASES[arguments.case].simulator]
    with tempfile.TemporaryDirectory() as directory:
        write_task_directory(CASES[arguments.case], Path(directory), arguments.seed)
        command = [arguments.binary, directory, arguments.rounds, f"{directory}/policy.onnx"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as process:
            assert process.stdout is not None
            process.stdout.readline()
            observations, expected = measure_gradients(simulator_type, load_policy(command[-1]))
            output = process.communicate(json.dumps(observations.tolist()))[0]
    estimates = np.reshape(json.loads(output), (*expected.shape, 3))

    print("Gain: the true effect of a step along the estimate, as a fraction of that of a step along the truth.\n")
    bins = list(pairwise(STANDARD_ERROR_EDGES))
    names = [f"Gain at {low} to {high} standard errors (states)" for low, high in bins]
    names = ["Action", "Correlation", "Mean / magnitude: true", "estimated", "Support", *names]
    print("|", " | ".join(names), "|\n" + "|---" * len(names) + "|")
    for name, truth, (gradient, error, support) in zip(
        simulator_type.action_limits, expected.T, estimates.transpose(1, 2, 0), strict=True
    ):
        means = [values.mean() / np.abs(values).mean() for values in (truth, gradient)]
        cells = [f"{value:.2f}" for value in [np.corrcoef(truth, gradient)[0, 1], *means, support.mean()]]
        for low, high in bins:
            mask = (np.abs(gradient) >= low * error) & (np.abs(gradient) / high < error)
            gain = (np.sign(gradient) * truth)[mask].sum() / (np.abs(truth[mask]).sum() + 1e-12)
            cells.append(f"{gain:.2f} ({mask.mean():.0%})")
        print("|", " | ".join([name, *cells]), "|")


if __name__ == "__main__":
    main()
