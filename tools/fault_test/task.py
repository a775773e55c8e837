"""A tiny task whose rounds take about a second, and the control of its reference command."""

import hashlib
import json
import random
import shutil
from pathlib import Path

import numpy as np
import onnxruntime

from .history import Json

LEARNER_SETTINGS = {
    "policy_widths": [8],
    "critic_widths": [8, 8],
    "dynamics_widths": [8],
    "dynamics_step_count": 5,
    "rollout_count": 4,
    "rollout_length": 8,
    "critic_step_count": 5,
    "policy_step_count": 40,
    "probe_count": 64,
}
ROUND_TIMING = {"quorum_timeout_ms": 8000, "straggler_cap_ms": 1000, "min_grace_ms": 100, "liveness_timeout_ms": 3000}

TASK_NAME = "fault-test"
TASK_TEXT = f"""\
name = "{TASK_NAME}"
step_seconds = 1
discount = 0.9

[[observations]]
name = "position"
min = -10.0
max = 10.0

[[actions]]
name = "force"
min = -1.0
max = 1.0
"""
UNSHARED_OBSERVATION = '\n[[observations]]\nname = "unshared"\nmin = -10.0\nmax = 10.0\n'

FORCE_LIMITS = (-0.8, 0.8)
FORCE_RAMP_PER_STEP = 0.5
SITE_CONFIG = f"""\
credentials_directory = "credentials"
data_directory = "data"
logs = ["log.csv"]
# The live feed has no rewards, and ends before the first baseline block, so every valid row must get advice.
supervisor = {{ settling_hours = 1, unknown_reward_percent = 100 }}

[limits]
force = {{ min = {FORCE_LIMITS[0]}, max = {FORCE_LIMITS[1]}, ramp_per_hour = {3600 * FORCE_RAMP_PER_STEP} }}
"""


def write_task(
    task_directory: Path, control_directory: Path | None, score_sign: int, has_fleet_check: bool, name: str = TASK_NAME
) -> None:
    task_directory.mkdir(parents=True)
    command = ["sh", "check.sh", str(control_directory or ""), str(score_sign)]
    reference = "" if has_fleet_check else f"\n[reference]\ncommand = {json.dumps(command)}\ntimeout_seconds = 4\n"
    (task_directory / "task.toml").write_text(TASK_TEXT.replace(TASK_NAME, name) + reference)
    shutil.copy(Path(__file__).with_name("check.sh"), task_directory)


def write_site_log(path: Path, has_gain: bool) -> None:
    """With `has_gain`, more force pays, so the plant adopts a policy. Otherwise it vetoes most."""
    generator = random.Random(str(path.parent.name))
    rows, position = ["timestamp,position,force,reward,unshared"], 0.0
    for second in range(1000):
        force = generator.uniform(-0.5, 0.5)
        reward = force - 5 if has_gain else -(position**2)
        rows.append(
            f"2026-01-01T00:{second // 60:02}:{second % 60:02}Z,{position},{force},{reward},{generator.random()}"
        )
        position = 0.8 * position + (generator.uniform(-0.5, 0.5) if has_gain else force)
    path.write_text("\n".join(rows) + "\n")


def count_observations(run_description: Json) -> int:
    return str(run_description["spec"]["task_text"]).count("[[observations]]")


def evaluate_policy(policy: bytes, position: float = 0.0) -> Json:
    """Returns the ONNX file's outputs for one state, and the hash of its version."""
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    options.graph_optimization_level = onnxruntime.GraphOptimizationLevel.ORT_DISABLE_ALL
    session = onnxruntime.InferenceSession(policy, options)
    values = session.run(None, {"observation": np.full((1, session.get_inputs()[0].shape[1]), position, np.float32)})
    outputs = {output.name: float(value.flat[0]) for output, value in zip(session.get_outputs(), values, strict=True)}
    return outputs | {"version_hash": session.get_modelmeta().custom_metadata_map.get("version_hash")}


def compute_policy_digest(policy: bytes) -> str:
    return hashlib.blake2b(policy).hexdigest()[:16]


def compute_default_score(digest: str, score_sign: int) -> int:
    """The scores span 2.3%, so the gate must refuse about a tenth of the candidates."""
    return score_sign * (10000 + int(digest[:4], 16) % 230)


def set_score_override(control_directory: Path, score: str | None) -> None:
    if score is None:
        (control_directory / "override").unlink()
    else:
        (control_directory / "override.new").write_text(score)
        (control_directory / "override.new").replace(control_directory / "override")


def read_scores(control_directory: Path) -> dict[str, str]:
    return {path.name: path.read_text().strip() for path in control_directory.glob("scores/*")}
