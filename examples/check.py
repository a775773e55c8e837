"""Scores an ONNX policy in a Gymnasium environment. This is the reference command of the example tasks."""

import argparse
import json
from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

import gymnasium
import numpy as np
import onnxruntime
from numpy.typing import NDArray

Vector = NDArray[np.float64]
Controller = Callable[[Vector], Vector]
Environment = gymnasium.Env[Vector, Vector]

# The reference check, the held-out evaluation and the logs use disjoint ranges of reset seeds.
FIRST_HELD_OUT_SEED = 1_000_000
FIRST_LOG_SEED = 2_000_000


class Step(NamedTuple):
    observation: Vector
    action: Vector
    reward: float
    is_terminal: bool


def run_episode(environment: Environment, controller: Controller, seed: int) -> Iterator[Step]:
    space = environment.action_space
    assert isinstance(space, gymnasium.spaces.Box)
    observation, _ = environment.reset(seed=seed)
    while True:
        action = controller(observation).clip(space.low, space.high)
        next_observation, reward, is_terminal, is_truncated, _ = environment.step(action)
        yield Step(observation, action, float(reward), bool(is_terminal))
        if is_terminal or is_truncated:
            return
        observation = next_observation


def compute_returns(environment: Environment, controller: Controller, seeds: Iterable[int]) -> list[float]:
    return [sum(step.reward for step in run_episode(environment, controller, seed)) for seed in seeds]


def list_held_out_seeds(episode_count: int) -> range:
    return range(FIRST_HELD_OUT_SEED, FIRST_HELD_OUT_SEED + episode_count)


def load_policy(path: str) -> Controller:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options, providers=["CPUExecutionProvider"])

    def compute_action(observation: Vector) -> Vector:
        (actions,) = session.run(["action"], {"observation": observation[None].astype(np.float32)})
        return np.asarray(actions[0], dtype=np.float64)

    return compute_action


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--environment", required=True, help="Gymnasium environment ID")
    parser.add_argument("--episodes", type=int, required=True, help="number of episodes")
    parser.add_argument("--held-out", action="store_true", help="print each held-out episode's return, as JSON")
    parser.add_argument("policy", help="ONNX policy file")
    arguments = parser.parse_args()
    seeds = list_held_out_seeds(arguments.episodes) if arguments.held_out else range(arguments.episodes)
    returns = compute_returns(gymnasium.make(arguments.environment), load_policy(arguments.policy), seeds)
    print(json.dumps(returns) if arguments.held_out else np.mean(returns))


if __name__ == "__main__":
    main()
