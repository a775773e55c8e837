"""Upload files with random weights, as `PUT /v1/sites/{site}/uploads/{round}` specifies them."""

import numpy as np
import safetensors.numpy

from .evaluators import fill_evaluator
from .history import Json

# Each defect is named after the rejection reason that it must get.
DEFECTS = ("malformed", "non_finite", "wrong_task", "wrong_learner_version")
# An upload may lack it.
OPTIONAL_TENSOR_NAME = "policy"


def steer_policy(tensors: Json, direction: int) -> None:
    """Makes the upload credible, and its critics favor higher actions for a `direction` of 1, or lower for -1."""
    critic_biases = [direction, 0.0, -2.0]
    for name, biases in [("critic", critic_biases), ("behavior_critic", critic_biases), ("behavior", [0.0, 0.5])]:
        tensors[name] *= 0.01
        tensors[name][-len(biases) :] = biases
    tensors["statistics"][:] = 0.5
    # The model's errors, and the reward's drift.
    tensors["statistics"][-5:] = 0
    for name in ("logged_states", "visited_states"):
        tensors[name][:, 0] = 1 / len(tensors[name])
    tensors["action_moments"][:] = 0, 0.4
    tensors["observation_moments"][:] = np.repeat([0, 1], tensors["observation_moments"].size // 2)


def create_upload(
    description: Json,
    site: str,
    round_record: Json,
    seed: int,
    defect: str | None = None,
    lie: str | None = None,
    direction: int = 0,
) -> bytes:
    generator = np.random.default_rng(seed)
    tensors = {}
    for name, shape in description["upload_layout"].items():
        is_scale = name.endswith(("_deviation", "_scale"))
        tensors[name] = generator.normal(1.0 if is_scale else 0.0, 0.1 if is_scale else 0.3, shape).astype(np.float32)
    if direction:
        steer_policy(tensors, direction)
    fill_evaluator(generator, tensors, lie)
    metadata = {
        "format_version": "1",
        "site": site,
        "round": str(round_record["round"]),
        "base_version": str(round_record["base_version"]),
        "base_hash": round_record["base_hash"],
        "task_hash": description["spec"]["task_hash"],
    }
    name = str(generator.choice(sorted(tensors)))
    if defect == "malformed" and name == OPTIONAL_TENSOR_NAME:
        tensors[name] = tensors[name][1:]
    elif defect == "malformed":
        del tensors[name]
    elif defect == "non_finite":
        tensors[name].flat[-1] = generator.choice([np.nan, np.inf, -np.inf])
    elif defect == "wrong_task":
        metadata["task_hash"] = "0" * 64
    elif defect == "wrong_learner_version":
        metadata["learner_version"] = "0"
    return bytes(safetensors.numpy.save(tensors, metadata))


def get_upload_path(site: str, round_number: int) -> str:
    return f"/v1/sites/{site}/uploads/{round_number}"
