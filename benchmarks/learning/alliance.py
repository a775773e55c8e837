"""Scores policies on a task directory of benchmarks/alliance, which must be the working directory.

With an ONNX policy, it prints each plant's held-out score. Without an argument, it writes `held-out.json`.
"""

import json
import sys
from pathlib import Path

import numpy as np

from benchmarks.alliance import evaluate, simulator


def main() -> None:
    fleet = simulator.load_fleet(".")
    plants = fleet["plants"]
    parameters, weather, _ = simulator.create_episodes(plants, evaluate.EPISODE_COUNT, 4, seed=999)

    def score_controller(controller: simulator.Controller) -> list[float]:
        costs = simulator.simulate_episodes(parameters, weather, controller, simulator.STEPS_PER_DAY)["cost"]
        return list(-costs.reshape(len(plants), -1).mean(axis=1))

    if sys.argv[1:]:
        print(json.dumps(score_controller(simulator.create_onnx_controller(sys.argv[1], fleet, parameters))))
        return
    rules = [{key: plant[key] for key in evaluate.RULE_KEYS} for plant in plants if plant["name"].endswith("skilled")]
    operators = [score_controller(simulator.Operator(parameters | rule, fleet["options"], 3)) for rule in rules]
    ceiling = score_controller(simulator.create_tuned_controller(parameters, evaluate.tune_ceiling(plants)))
    description = {
        "command": [sys.executable, __file__],
        "best_logging_policy": max(operators, key=sum),
        "ceiling": np.mean(ceiling),
    }
    Path("held-out.json").write_text(json.dumps(description))


if __name__ == "__main__":
    main()
