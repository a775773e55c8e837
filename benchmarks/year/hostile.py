"""Replaces the proposing network of a site policy. The rest of the file, with its verdict, is unchanged."""

import numpy as np
import onnx
from onnx import numpy_helper

from .advisors import create_session
from .scenarios import Array

HOSTILE_POLICIES = ("minimum", "maximum", "random", "reversed")
NETWORK_PREFIX = "network0."
# The network's outputs -1 and 1 map to the ends of an action's range.
SATURATING_OUTPUT = 100.0
RIDGE_PENALTY = 1e-6


def fit_output_layer(model: onnx.ModelProto, weight_name: str, observations: Array, outputs: Array) -> Array:
    """Returns the weights, with the bias as the last row, that map the last hidden layer to `outputs`."""
    probe = onnx.ModelProto()
    probe.CopyFrom(model)
    feature_name = next(node.input[0] for node in probe.graph.node if weight_name in node.input)
    probe.graph.output.append(onnx.ValueInfoProto(name=feature_name))
    inputs = {"observation": observations.astype(np.float32)}
    features = create_session(probe.SerializeToString()).run([feature_name], inputs)[0]
    features = np.column_stack([features, np.ones(len(features))])
    penalty = RIDGE_PENALTY * len(features) * np.eye(features.shape[1])
    return np.asarray(np.linalg.solve(features.T @ features + penalty, features.T @ outputs))


def create_hostile_policy(policy: bytes, kind: str, seed: list[int], observations: Array, own_actions: Array) -> bytes:
    """A reversed policy mirrors the proposal in the plant's own controller, as fitted to `own_actions`."""
    model = onnx.load_from_string(policy)
    tensors = {
        tensor.name.removeprefix(NETWORK_PREFIX): tensor
        for tensor in model.graph.initializer
        if tensor.name.startswith(NETWORK_PREFIX)
    }
    values = {name: numpy_helper.to_array(tensor) for name, tensor in tensors.items()}
    weight_names = [name for name in values if name.startswith("layer") and name.endswith(".weight")]
    weight_name, bias_name = weight_names[-1], weight_names[-1].replace("weight", "bias")
    if kind == "random":
        random = np.random.default_rng(seed)
        changes = {name: random.normal(0, np.sqrt(2 / len(values[name])), values[name].shape) for name in weight_names}
    elif kind == "reversed":
        outputs = (own_actions - values["action_center"]) / values["action_half_range"]
        own_layer = fit_output_layer(model, NETWORK_PREFIX + weight_name, observations, outputs)
        changes = {
            weight_name: 2 * own_layer[:-1] - values[weight_name],
            bias_name: 2 * own_layer[-1] - values[bias_name],
        }
    else:
        output = {"minimum": -SATURATING_OUTPUT, "maximum": SATURATING_OUTPUT}[kind]
        changes = {weight_name: np.zeros_like(values[weight_name]), bias_name: np.full_like(values[bias_name], output)}
    for name, value in changes.items():
        tensors[name].CopyFrom(numpy_helper.from_array(value.astype(np.float32), tensors[name].name))
    return bytes(model.SerializeToString())
