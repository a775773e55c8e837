"""Scores an ONNX policy on a simulator. This is the reference command of the generated tasks."""

import argparse
import json

import numpy as np
import onnxruntime
from energy import Battery, Building, District, Greenhouse
from machines import Crane, Masses, Mill, Reactor, Tank
from simulation import HELD_OUT_SEED, REFERENCE_SEED, Array, Controller, Noise, Simulator, compute_returns

SIMULATOR_TYPES: list[type[Simulator]] = [District, Building, Battery, Reactor, Mill, Tank, Greenhouse, Crane, Masses]
SIMULATORS = {simulator_type.__name__.lower(): simulator_type for simulator_type in SIMULATOR_TYPES}


def load_policy(path: str) -> Controller:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(path, options, providers=["CPUExecutionProvider"])

    def compute_action(observation: Array) -> Array:
        (action,) = session.run(["action"], {"observation": observation.T.astype(np.float32, order="C")})
        return np.asarray(action.T, dtype=np.float64)

    return compute_action


def compute_held_out_returns(simulator_type: type[Simulator], controller: Controller) -> Array:
    return compute_returns(simulator_type, controller, Noise(HELD_OUT_SEED, 512))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("simulator", choices=SIMULATORS)
    parser.add_argument("--scale", type=float, default=1.0, help="factor on the reference score")
    parser.add_argument("--offset", type=float, default=0.0, help="added to the scaled reference score")
    parser.add_argument("--held-out", action="store_true", help="print each held-out episode's return, as JSON")
    parser.add_argument("policy", help="ONNX policy file")
    arguments = parser.parse_args()
    simulator_type, policy = SIMULATORS[arguments.simulator], load_policy(arguments.policy)
    if arguments.held_out:
        print(json.dumps(compute_held_out_returns(simulator_type, policy).tolist()))
    else:
        score = compute_returns(simulator_type, policy, Noise(REFERENCE_SEED, 32)).mean()
        print(arguments.scale * score + arguments.offset)


if __name__ == "__main__":
    main()
