"""A fleet whose released policy has no origins, although its plants' limits differ."""

import json
import math
import random
from pathlib import Path

import numpy as np
import onnxruntime
from local_night import WAIT_FOR_ALL_SITES, run_night

TASK = """
name = "supply"
step_seconds = 300
discount = 0.8
observations = [
    { name = "load", min = 0, max = 2, role = "disturbance" },
    { name = "surplus", min = -100, max = 100, role = "controlled" },
]
actions = [{ name = "supply", min = 20, max = 130 }]
constraints = [{ name = "comfort", expression = "surplus", min = 0 }]
"""
SETTINGS = {"dynamics_step_count": 100, "rollout_length": 48, "policy_step_count": 300, "probe_count": 512}
# The setpoint that each plant needs at the mean load. The first plant runs a script with a surplus of 20.
DESIGNS = [50, 85, 60, 75, 55, 80]


def write_log(path: Path, site_index: int) -> None:
    generator, margin, surplus = random.Random(site_index), 20.0, 20.0
    lines = ["timestamp,load,surplus,supply,reward"]
    for step in range(4000):
        if step % 40 == 0 and site_index > 0:
            margin = generator.uniform(3, 9)
        load = 0.6 + 0.3 * math.sin(step / 110) + 0.1 * math.sin(step / 37)
        supply = DESIGNS[site_index] + 20 * (load - 0.6) + margin
        reward = -load - 0.05 * margin + generator.uniform(-0.02, 0.02)
        lines.append(",".join(map(str, [1_700_006_400 + 300 * step, load, surplus, supply, reward])))
        surplus = margin + generator.uniform(-0.1, 0.1)
    path.write_text("\n".join(lines) + "\n")


def test_policy_without_origins_is_replaced_after_a_new_start(binary: Path, tmp_path: Path) -> None:
    """See journal/bugs/fixed/learner/bug-upgraded-fleet-keeps-old-policy.md."""
    task_directory, output_directory = tmp_path / "task", tmp_path / "out"
    (task_directory / "sites").mkdir(parents=True)
    (task_directory / "task.toml").write_text(TASK)
    for site_index in range(len(DESIGNS)):
        write_log(task_directory / f"sites/site-{site_index}.csv", site_index)

    # Like release 0.3.0, this baseline trains one absolute policy.
    for method in ["fedavg", "ensemble"]:
        options = ["--rounds=5", "--replicas=1", "--settings", json.dumps({**SETTINGS, "method": method})]
        night = run_night(binary, task_directory, output_directory, WAIT_FOR_ALL_SITES, *options)
        assert night.process.returncode == 0, night.read_log()

    versions = night.read_json("ledger.json")["versions"]
    new_starts = [version["version"] for version in versions if version["kind"] == "initial"]
    assert len(new_starts) == 2 and night.read_json("summary.json")["released_version"] > new_starts[1]
    session, surplus = onnxruntime.InferenceSession(output_directory / "sites/site-0/shared.onnx"), 20.0
    for _ in range(20):
        surplus = session.run(["action"], {"observation": np.float32([[0.6, surplus]])})[0].item() - DESIGNS[0]
    assert 0 < surplus < 10
