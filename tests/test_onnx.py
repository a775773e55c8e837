"""Exported policies are valid ONNX, and onnxruntime and tract give the same outputs as our own inference."""

import subprocess
from pathlib import Path

import numpy as np
import onnx
import onnxruntime
import pytest
import tract
from safetensors.numpy import load_file


@pytest.fixture(scope="module")
def policy_directory(tmp_path_factory):
    directory = tmp_path_factory.mktemp("policies")
    # scripts/test builds the examples. `cargo run` would compile the crate again with other features.
    for name in ("export_policies", "export_site_policies"):
        subprocess.run([Path(__file__).parents[1] / "target/debug/examples" / name, directory], check=True)
    return directory


@pytest.mark.parametrize("name", ["linear", "relu", "tanh", "silu"])
def test_onnxruntime_agrees(policy_directory, name):
    path = policy_directory / f"{name}.onnx"
    onnx.checker.check_model(path, full_check=True)
    session = onnxruntime.InferenceSession(path)
    assert [(value.name, value.type, value.shape) for value in session.get_inputs() + session.get_outputs()] == [
        ("observation", "tensor(float)", ["N", 13]),
        ("action", "tensor(float)", ["N", 2]),
        ("is_valid", "tensor(float)", ["N"]),
    ]
    expected = load_file(path.with_suffix(".safetensors"))
    # Clamped actions would agree even if the networks differed.
    assert np.mean((expected["action"] > [-5, 0]) & (expected["action"] < [45, 1])) > 0.2
    action_range = np.array([50, 1])
    for row_count in (1, len(expected["action"])):
        (actions,) = session.run(["action"], {"observation": expected["observation"][:row_count]})
        np.testing.assert_allclose(actions / action_range, expected["action"][:row_count] / action_range, atol=1e-5)


def run_onnxruntime(path, observations):
    return onnxruntime.InferenceSession(path).run(None, {"observation": observations})


def run_tract(path, observations):
    model = tract.onnx().load(path).into_model().into_runnable()
    return [output.to_numpy() for output in model.run([observations])]


@pytest.mark.parametrize("run_model", [run_onnxruntime, run_tract])
@pytest.mark.parametrize("name", ["linear", "relu", "tanh", "silu"])
def test_shared_policy_is_invalid_and_finite_for_unusable_input(policy_directory, name, run_model):
    expected = load_file(policy_directory / f"{name}.safetensors")
    assert 0.2 < expected["is_valid"].mean() < 0.8
    expected["observation"][:4] = 0
    expected["observation"][:4, 5] = [np.nan, np.inf, -np.inf, 3e38]
    expected["is_valid"][:4] = 0
    for row_count in (1, len(expected["action"])):
        actions, is_valid = run_model(policy_directory / f"{name}.onnx", expected["observation"][:row_count])
        np.testing.assert_array_equal(is_valid, expected["is_valid"][:row_count], strict=True)
        assert ((actions >= [-5, 0]) & (actions <= [45, 1])).all()
        np.testing.assert_allclose(actions[4:], expected["action"][4:row_count], atol=1e-3)


@pytest.mark.parametrize("run_model", [run_onnxruntime, run_tract])
@pytest.mark.parametrize("name", ["adopted", "vetoed", "stepped", "limited", "constrained"])
def test_site_policy_agrees_for_any_input(policy_directory, name, run_model):
    path = policy_directory / f"{name}.onnx"
    onnx.checker.check_model(path, full_check=True)
    assert [output.name for output in onnx.load(path).graph.output] == ["action", "is_valid"]
    expected = load_file(path.with_suffix(".safetensors"))
    # Each of the first rows has one NaN. The site lacks the fifth observation.
    assert list(expected["is_valid"][:5]) == [0, 0, 0, 0, name != "vetoed"]
    for row_count in (1, len(expected["action"])):
        actions, is_valid = run_model(path, expected["observation"][:row_count])
        np.testing.assert_array_equal(is_valid, expected["is_valid"][:row_count], strict=True)
        np.testing.assert_allclose(actions, expected["action"][:row_count], atol=1e-3, equal_nan=False)
