"""Trains linear Hopper policies by augmented random search, and saves checkpoints as hopper/operators.json.

The method is V2-t of Mania, Guy and Recht (2018), arXiv:1803.07055.
"""

import json
from concurrent.futures import ProcessPoolExecutor
from functools import cache
from pathlib import Path

import gymnasium
import numpy as np
from check import Environment, Vector, run_episode

DIRECTION_COUNT = 16
KEPT_DIRECTION_COUNT = 8
STEP_SIZE = 0.02
PERTURBATION = 0.03
FIRST_TRAINING_SEED = 1_000_000_000
ITERATION_COUNT = 85


@cache
def get_environment() -> Environment:
    return gymnasium.make("Hopper-v5")


def run_policy(weights: Vector, mean: Vector, seed: int) -> tuple[float, Vector]:
    """Returns the episode's return and its observations."""
    steps = list(run_episode(get_environment(), lambda observation: weights @ (observation - mean), seed))
    return sum(step.reward for step in steps), np.array([step.observation for step in steps])


def main() -> None:
    rng = np.random.default_rng(0)
    weights, mean, deviation = np.zeros((3, 11)), np.zeros(11), np.ones(11)
    moments, row_count = np.zeros((2, 11)), 0
    checkpoints = []
    with ProcessPoolExecutor() as executor:
        for iteration in range(ITERATION_COUNT):
            directions = rng.standard_normal((DIRECTION_COUNT, 3, 11))
            candidates = (weights + PERTURBATION * np.concatenate([directions, -directions])) / deviation
            seeds = [FIRST_TRAINING_SEED + iteration] * len(candidates)
            results = list(executor.map(run_policy, candidates, [mean] * len(candidates), seeds))
            returns = np.array([total for total, _ in results])
            gains = np.round(weights / deviation, 4).tolist()
            checkpoints.append({"return": round(returns.mean()), "gains": gains, "mean": np.round(mean, 4).tolist()})
            print(iteration, checkpoints[-1]["return"], flush=True)
            # Without the alive bonus of 1 per step, the search does not settle on standing still.
            scores = (returns - [len(observations) for _, observations in results]).reshape(2, DIRECTION_COUNT)
            kept = np.argsort(-scores.max(axis=0))[:KEPT_DIRECTION_COUNT]
            slopes = (scores[0, kept] - scores[1, kept]) / scores[:, kept].std()
            weights += STEP_SIZE / KEPT_DIRECTION_COUNT * np.tensordot(slopes, directions[kept], 1)
            observations = np.concatenate([observations for _, observations in results])
            moments += [observations.sum(axis=0), (observations**2).sum(axis=0)]
            row_count += len(observations)
            mean = moments[0] / row_count
            deviation = np.sqrt(moments[1] / row_count - mean**2)
    lines = ",\n".join(json.dumps(checkpoint) for checkpoint in checkpoints[4::5])
    (Path(__file__).parent / "hopper" / "operators.json").write_text(f"[\n{lines}\n]\n")


if __name__ == "__main__":
    main()
