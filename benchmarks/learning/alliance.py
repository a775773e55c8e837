"""Adapts a task directory of an external alliance workload, which holds its `simulator.py`, to `pessimist compare`.

Run it in that directory. With an ONNX policy, it prints each plant's held-out score. With the workload's directory, it
writes `held-out.json`.
"""

import importlib
import json
import sys
from pathlib import Path
from typing import Any

import numpy as np

EPISODE_COUNT = 24


def main() -> None:
    argument = Path(sys.argv[1])
    sys.path[:0] = [".", str(argument)]
    simulator = importlib.import_module("simulator")
    fleet = simulator.load_fleet(".")
    plants = fleet["plants"]
    parameters, weather, _ = simulator.create_episodes(plants, EPISODE_COUNT, 4, seed=999)

    def score_controller(controller: Any) -> list[float]:
        costs = simulator.simulate_episodes(parameters, weather, controller, simulator.STEPS_PER_DAY)["cost"]
        return list(-costs.reshape(len(plants), -1).mean(axis=1))

    if argument.is_file():
        print(json.dumps(score_controller(simulator.create_onnx_controller(argument, fleet, parameters))))
        return
    evaluation = importlib.import_module("evaluate")
    skilled_plants = [plant for plant in plants if plant["name"].endswith("skilled")]
    rules = [
        {key: np.full_like(parameters[key], plant[key]) for key in evaluation.RULE_KEYS} for plant in skilled_plants
    ]
    operators = [score_controller(simulator.Operator(parameters | rule, fleet["options"], 3)) for rule in rules]
    ceiling = score_controller(simulator.create_tuned_controller(parameters, evaluation.tune_ceiling(plants)))
    description = {
        "command": [sys.executable, __file__],
        "best_logging_policy": max(operators, key=sum),
        "ceiling": np.mean(ceiling),
    }
    Path("held-out.json").write_text(json.dumps(description))


if __name__ == "__main__":
    main()
