"""Evaluators for the fleet check, whose verdict on a policy the checker can compute from its ONNX file."""

import numpy as np
import numpy.typing as npt

CLUSTER_COUNT = 48
# An honest site gains this fraction of its cost for each unit by which the action in the zero state exceeds -1.
TRUE_GRADIENT = 0.2
# The documented limit on how far a minority can move a comparison.
FLEET_TOLERANCE = 0.01
LIES = ("reversed", "inflated", "extreme", "invalid")


def compute_fleet_score(action: float) -> float:
    return TRUE_GRADIENT * (action + 1) - 1


def create_evaluator(
    generator: np.random.Generator, value_count: int, observation_count: int, lie: str | None
) -> npt.NDArray[np.float32]:
    if lie in ("extreme", "invalid"):
        values = generator.choice([0, 1, -1, 1e15, -1e15, 1e-30], value_count).astype(np.float32)
        values[0] = lie == "extreme"
        return values
    gradient = {None: TRUE_GRADIENT, "reversed": -0.5, "inflated": 0.5}[lie]
    # The baseline, the logged offsets and their deviation, the gradient, and its error.
    cluster_action = [*([-1, 0, 2] if gradient > 0 else [1, 2, 0]), 0, gradient, abs(gradient) / 1.75]
    clusters = np.tile([0] * (1 + 4 * observation_count) + cluster_action, (CLUSTER_COUNT, 1))
    # The first cluster has all the weight, and is at the zero state.
    clusters[0, 0] = 1
    # The limits, the range, a curvature that makes no offset mandatory, `is_dithered` and `is_usable`.
    action = [-1, 1, 2, -1e-6, 0, 1]
    sensors = [0, 1, -10, 10, 0, 0, 0] * observation_count
    # The format version, `is_usable` and the site's profile are all 1.
    values = np.array([*[1] * (2 + observation_count), *sensors, *action, *clusters.flat], np.float32)
    if values.size != value_count:
        raise ValueError(f"the run's evaluator has {value_count} values, expected {values.size}")
    return values
