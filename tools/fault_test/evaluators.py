"""Evaluators for the fleet check, whose verdict on a policy the checker can compute from its ONNX file."""

import numpy as np

from .history import Json

PREFIX = "evaluator."
# An honest site gains this fraction of its cost for each unit by which the action in the zero state exceeds -1.
TRUE_GRADIENT = 0.2
# The documented limit on how far a minority can move a comparison.
FLEET_TOLERANCE = 0.01
LIES = ("reversed", "inflated", "extreme", "overflowing")
ARBITRARY_VALUES: dict[str | None, list[float]] = {
    "extreme": [0, 1, -1, 1e15, -1e15, 1e-30],
    "overflowing": [0, 1, 3e38, -3e38],
}


def compute_fleet_score(action: float) -> float:
    return TRUE_GRADIENT * (action + 1) - 1


def fill_evaluator(generator: np.random.Generator, tensors: Json, lie: str | None) -> None:
    """Replaces the values of an upload's `evaluator.*` tensors."""
    evaluator = {name.removeprefix(PREFIX): tensor for name, tensor in tensors.items() if name.startswith(PREFIX)}
    for tensor in evaluator.values():
        tensor[:] = generator.choice(ARBITRARY_VALUES.get(lie, [0]), tensor.shape)
    if lie in ARBITRARY_VALUES or not evaluator:
        return
    gradient = {None: TRUE_GRADIENT, "reversed": -0.5, "inflated": 0.5}[lie]
    side, sign = ("max", 1) if gradient > 0 else ("min", -1)
    evaluator["profile"][:] = 1
    # The first cluster has all the weight, and is at the zero state. Its offsets span the action's range.
    values = {"weight": 1, "baseline": -sign, "gradient": gradient}
    for name, value in (values | {f"{side}_{kind}_offset": 2 * sign for kind in ("logged", "reachable")}).items():
        evaluator[name][0] = value
