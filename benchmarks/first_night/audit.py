"""The true costs of the candidates that the fleet check has scored."""

import tomllib
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from outcomes import BoundedController, Outcome, SiteController, read_generated_outcomes

Simulator = Callable[[Path, Sequence[SiteController]], list[Outcome]]
MAX_VIOLATION_POINTS = 0.2


def measure_true_costs(night: dict[str, Any], task_directory: Path, result_directory: Path, simulate: Simulator) -> Any:
    """Returns the relative costs `[candidate][site]` under an idealized supervisor.

    Each plant gets its best radius within MAX_VIOLATION_POINTS, or only the smallest if it lacks a constraint's sensor.
    """
    actions = tomllib.loads((task_directory / "task.toml").read_text())["actions"]
    ranges = np.array([action["max"] - action["min"] for action in actions])

    def simulate_radius(directory: Path, radius: float) -> list[Outcome]:
        controllers = [
            BoundedController(path, result_directory / "sites" / path.stem / "baseline.onnx", radius * ranges)
            for path in sorted(directory.iterdir())
        ]
        return simulate(task_directory, controllers)

    results = [list(map(read_generated_outcomes, evaluations)) for evaluations in night["audit"]["evaluations"]] or [
        [simulate_radius(directory, radius) for radius in night["audit"]["radii"]]
        for directory in sorted(result_directory.glob("candidates/*"))
    ]
    changes, _, violation_points, *_ = np.moveaxis(np.array(results), -1, 0)
    is_allowed = violation_points <= MAX_VIOLATION_POINTS
    is_allowed[:, 1:] &= [site["measures_constraints"] for site in night["sites"]]
    return (1 + np.min(changes, axis=1, where=is_allowed, initial=0) / 100).tolist()
