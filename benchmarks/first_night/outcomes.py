"""The true outcome at each plant: the site policy acts where it is valid, and the own controller elsewhere."""

import copy
import importlib
import json
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import Any, NamedTuple
from unittest import mock

import numpy as np
import onnxruntime
from numpy.typing import NDArray

Array = NDArray[np.float64]
TASKS_DIRECTORY = Path(__file__).resolve().parents[1] / "tasks"
HELD_OUT_SEED = 999


class Outcome(NamedTuple):
    cost_change_percent: float
    # In the units of a correctly metered reward, per step.
    true_gain: float
    violation_change_points: float
    limit_excess_percent: float
    control_percent: float


def load_module(directory: Path, name: str) -> Any:
    """Each process uses one workload, since their module names collide."""
    sys.path.insert(0, str(directory))
    return importlib.import_module(name)


def create_session(policy_path: Path) -> Any:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    return onnxruntime.InferenceSession(policy_path, options)


class SiteController:
    def __init__(self, policy_path: Path) -> None:
        self.session = create_session(policy_path)
        self.valid_fractions: list[float] = []

    def compute_outputs(self, inputs: dict[str, Any]) -> Any:
        return self.session.run(None, inputs)

    def select_actions(self, observations: Array, own_actions: Array) -> Array:
        actions, is_valid = self.compute_outputs({"observation": observations.astype(np.float32)})
        self.valid_fractions.append(is_valid.mean())
        return np.where(is_valid[:, None] > 0, actions, own_actions)

    def get_control_percent(self) -> float:
        return 100 * float(np.mean(self.valid_fractions))


class BoundedController(SiteController):
    """Runs a candidate within `limits` of the site's baseline."""

    def __init__(self, candidate_path: Path, baseline_path: Path, limits: Array) -> None:
        super().__init__(baseline_path)
        self.candidate, self.limits = create_session(candidate_path), limits

    def compute_outputs(self, inputs: dict[str, Any]) -> Any:
        baseline, proposal = (session.run(["action"], inputs)[0] for session in (self.session, self.candidate))
        return np.clip(proposal, baseline - self.limits, baseline + self.limits), np.isfinite(proposal).all(axis=1)


def load_controllers(output_directory: Path) -> list[SiteController]:
    return [SiteController(path) for path in sorted(output_directory.glob("sites/*/policy.onnx"))]


def read_generated_outcomes(evaluation: dict[str, Any]) -> list[Outcome]:
    return [
        Outcome(
            plant["cost_change_percent"],
            plant["true_gain"],
            plant["violation_percent"] - plant["own_violation_percent"],
            plant["limit_excess_percent"],
            plant["control_percent"],
        )
        for plant in evaluation["plants"]
    ]


def simulate_alliance(task_directory: Path, controllers: Sequence[SiteController], day_count: int = 4) -> list[Outcome]:
    simulator = load_module(task_directory, "simulator")
    fleet = simulator.load_fleet(task_directory)
    plants, options = fleet["plants"], fleet["options"]
    parameters, weather, _ = simulator.create_episodes(plants, 24, day_count, seed=HELD_OUT_SEED)
    size_factor = 20 / parameters["size_mw"] if options["normalize"] else 1
    fallback = simulator.Operator(parameters, options, 3)

    def compute_actions(step: int, sensors: dict[str, Array], hidden: dict[str, Array]) -> Array:
        scaled = sensors | {name: sensors[name] * size_factor for name in ("heat_load", "flow")}
        observations = np.stack([scaled[name] for name in fleet["observation_names"]], axis=1)
        parts = (np.split(values, len(plants)) for values in (observations, fallback(step, sensors, hidden)))
        return np.concatenate(list(map(SiteController.select_actions, controllers, *parts)))

    own, new = (
        {
            key: values.reshape(len(plants), -1).mean(axis=1)
            for key, values in simulator.simulate_episodes(parameters, weather, controller, 288).items()
        }
        for controller in (simulator.Operator(parameters, options, 3), compute_actions)
    )
    return [
        Outcome(
            100 * (new["cost"][index] / own["cost"][index] - 1),
            (own["cost"][index] - new["cost"][index]) * (20 if options["normalize"] else plant["size_mw"]) / 12,
            100 * (new["violation"][index] - own["violation"][index]),
            100 * max(0.0, new["over_limit"][index] - own["over_limit"][index]),
            controllers[index].get_control_percent(),
        )
        for index, plant in enumerate(plants)
    ]


def generate_task(case_name: str, task_directory: Path, seed: int) -> None:
    """Writes a case of benchmarks/tasks, and plants.json with each site's hidden parameters and rule."""
    generate = load_module(TASKS_DIRECTORY, "generate")
    simulate_log, sites = generate.simulate_log, []

    def record_site(case: Any, operator: Any, row_count: int, generator: np.random.Generator) -> Any:
        plant_seed = copy.deepcopy(generator).integers(generate.LOG_SEED, 2**62)
        sites.append({"plant_seed": int(plant_seed), "rule": operator.rule.tolist()})
        return simulate_log(case, operator, row_count, generator)

    with mock.patch.object(generate, "simulate_log", record_site):
        generate.write_task_directory(load_module(TASKS_DIRECTORY, "cases").CASES[case_name], task_directory, seed)
    (task_directory / "plants.json").write_text(json.dumps({"case": case_name, "sites": sites}))


def simulate_task(task_directory: Path, controllers: Sequence[SiteController]) -> list[Outcome]:
    """The own controllers run without their logged noise. These simulators have comfort in the reward."""
    truth = json.loads((task_directory / "plants.json").read_text())
    simulation, cases = (load_module(TASKS_DIRECTORY, name) for name in ("simulation", "cases"))
    simulator_type, episode_count = cases.SIMULATORS[cases.CASES[truth["case"]].simulator], 100

    def measure_site(controller: SiteController, site: dict[str, Any]) -> Outcome:
        plant = simulation.Noise(site["plant_seed"], 1, episode_count).draw_plants()
        apply_rule = simulator_type.create_rule_controller(np.array(site["rule"]))

        def compute_reward(compute_actions: Any) -> float:
            simulator = simulator_type(plant, simulation.Noise(HELD_OUT_SEED, episode_count))
            return float(np.mean([step.reward for step in simulation.run_episode(simulator, compute_actions)]))

        own = compute_reward(apply_rule)
        gain = compute_reward(lambda state: controller.select_actions(state.T, apply_rule(state).T).T) - own
        return Outcome(-100 * gain / abs(own), gain, 0.0, 0.0, controller.get_control_percent())

    return list(map(measure_site, controllers, truth["sites"]))
