"""Exported policies are valid ONNX, and onnxruntime gives the same actions as our own inference."""

import subprocess
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pytest
from safetensors.numpy import load_file


@pytest.fixture(scope="module")
def policy_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("policies")
    # scripts/test builds the example. `cargo run` would compile the crate again with other features.
    subprocess.run([Path(__file__).parents[1] / "target/debug/examples/export_policies", directory], check=True)
    return directory


@pytest.mark.parametrize("name", ["linear", "relu", "tanh", "silu"])
def test_onnxruntime_agrees(policy_directory, name):
    path = policy_directory / f"{name}.onnx"
    onnx.checker.check_model(path, full_check=True)
    session = onnxruntime.InferenceSession(path)
    assert [(value.name, value.type, value.shape) for value in session.get_inputs() + session.get_outputs()] == [
        ("observation", "tensor(float)", ["N", 13]),
        ("action", "tensor(float)", ["N", 2]),
    ]
    expected = load_file(path.with_suffix(".safetensors"))
    # Clamped actions would agree even if the networks differed.
    assert np.mean((expected["action"] > [-5, 0]) & (expected["action"] < [45, 1])) > 0.2
    action_range = np.array([50, 1])
    for row_count in (1, len(expected["action"])):
        (actions,) = session.run(None, {"observation": expected["observation"][:row_count]})
        np.testing.assert_allclose(actions / action_range, expected["action"][:row_count] / action_range, atol=1e-5)
