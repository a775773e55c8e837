"""The logging policies of the example tasks, in three grades of quality."""

import json
import math
from enum import Enum
from pathlib import Path

import numpy as np
from check import Controller, Vector


class Quality(Enum):
    SKILLED = "skilled"
    AVERAGE = "average"
    POOR = "poor"


# Ranges of the energy gain, the energy target, the catch angle, and the proportional and derivative gains.
PENDULUM_RANGES = {
    Quality.SKILLED: [(0.3, 1.5), (-0.3, 1), (0.4, 0.8), (7, 14), (1, 3)],
    Quality.AVERAGE: [(0.08, 0.2), (0, 3), (0.3, 0.6), (6, 10), (0.5, 1.5)],
    Quality.POOR: [(0.02, 0.05), (3, 8), (0.1, 0.3), (4, 6), (0.1, 0.5)],
}
# Ranges of the return that a checkpoint had during its training, under the search's perturbations.
HOPPER_RETURNS = {Quality.SKILLED: (1200, 1800), Quality.AVERAGE: (700, 1200), Quality.POOR: (0, 700)}
HOPPER_EXPERT_RETURNS = HOPPER_RETURNS | {Quality.SKILLED: (1700, 2400), Quality.AVERAGE: (700, 1400)}


def sample_pendulum_operator(quality: Quality, rng: np.random.Generator) -> Controller:
    """Returns the textbook controller: energy shaping to swing up, then a PD loop near the top."""
    energy_gain, energy_target, catch_angle, angle_gain, velocity_gain = (
        rng.uniform(low, high) for low, high in PENDULUM_RANGES[quality]
    )

    def compute_action(observation: Vector) -> Vector:
        cosine, sine, velocity = observation.tolist()
        angle = math.atan2(sine, cosine)
        if abs(angle) < catch_angle:
            return np.array([-angle_gain * angle - velocity_gain * velocity])
        energy = 0.5 * velocity**2 + 15 * (cosine - 1)
        return np.array([energy_gain * (energy_target - energy) * math.copysign(1, velocity)])

    return compute_action


def sample_hopper_operator(
    return_ranges: dict[Quality, tuple[int, int]], quality: Quality, rng: np.random.Generator
) -> Controller:
    """Returns a partly trained linear policy, with gains that are off by about 5%."""
    checkpoints = json.loads((Path(__file__).parent / "hopper" / "operators.json").read_text())
    low, high = return_ranges[quality]
    checkpoint = rng.choice([checkpoint for checkpoint in checkpoints if low <= checkpoint["return"] < high])
    gains, mean = np.array(checkpoint["gains"]), np.array(checkpoint["mean"])
    gains *= rng.normal(1, 0.05, gains.shape)
    return lambda observation: gains @ (observation - mean)
