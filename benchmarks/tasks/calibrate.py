"""Optimises each simulator's skilled rule and its ceiling directly on the simulator, and writes calibration.json."""

import json
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

import numpy as np
from check import SIMULATORS, compute_held_out_returns
from simulation import (
    TUNING_SEED,
    Array,
    Controller,
    Noise,
    Simulator,
    compute_returns,
    get_bounds,
    run_episode,
)

CALIBRATION_PATH = Path(__file__).with_name("calibration.json")
POPULATION_SIZE, PLANT_COUNT, HIDDEN_WIDTH, CEILING_ITERATION_COUNT = 96, 24, 24, 1000


def score_population(simulator_type: type[Simulator], controller: Controller, iteration: int) -> Array:
    returns = compute_returns(simulator_type, controller, Noise(TUNING_SEED + iteration, PLANT_COUNT, POPULATION_SIZE))
    return np.asarray(returns.reshape(POPULATION_SIZE, PLANT_COUNT).mean(axis=1))


def optimise_rule(simulator_type: type[Simulator]) -> Array:
    """Runs the cross-entropy method over the parameters of the operators' rule."""
    generator = np.random.default_rng(0)
    mean, deviation = np.array(simulator_type.average_rule), np.array(simulator_type.rule_deviations)
    for iteration in range(40):
        rules = generator.normal(mean, deviation, (POPULATION_SIZE, len(mean)))
        controller = simulator_type.create_rule_controller(np.repeat(rules.T, PLANT_COUNT, axis=1))
        elite = rules[np.argsort(-score_population(simulator_type, controller, iteration))[:24]]
        mean, deviation = elite.mean(axis=0), 0.7 * deviation + 0.3 * elite.std(axis=0)
    return mean


def optimise_ceiling(simulator_type: type[Simulator], rule: Array) -> Controller:
    """Trains a neural correction to `rule` with antithetic evolution strategies and Adam."""
    generator, rule_controller = np.random.default_rng(0), simulator_type.create_rule_controller(rule)
    noise = Noise(TUNING_SEED, 256)
    steps = run_episode(simulator_type(noise.draw_plants(), noise), rule_controller)
    observations = np.hstack([step.observation[:, step.is_running] for step in steps])
    mean, deviation = observations.mean(axis=1), observations.std(axis=1) + 1e-6
    low, high = get_bounds(simulator_type.action_limits)
    input_width, action_count = len(mean) + 1, len(low)
    first_size = input_width * HIDDEN_WIDTH

    def create_controller(population: Array) -> Controller:
        rule_controller = simulator_type.create_rule_controller(rule)
        first = population[:, :first_size].reshape(-1, input_width, HIDDEN_WIDTH).astype(np.float32)
        second = population[:, first_size:].reshape(len(population), -1, action_count).astype(np.float32)

        def compute_action(observation: Array) -> Array:
            inputs = np.pad((observation.T - mean) / deviation, [(0, 0), (0, 1)], constant_values=1)
            inputs = inputs.reshape(len(population), -1, input_width).astype(np.float32)
            correction = np.concatenate([np.tanh(inputs @ first), inputs], axis=2) @ second
            return np.asarray(
                rule_controller(observation) + 0.15 * (high - low) * correction.reshape(-1, action_count).T
            )

        return compute_action

    parameters = np.zeros(first_size + (HIDDEN_WIDTH + input_width) * action_count)
    parameters[:first_size] = generator.normal(0, input_width**-0.5, first_size)
    momentum, variance = np.zeros_like(parameters), np.zeros_like(parameters)
    for iteration in range(CEILING_ITERATION_COUNT):
        directions = generator.normal(size=(POPULATION_SIZE // 2, len(parameters)))
        directions = np.vstack([directions, -directions])
        scores = score_population(simulator_type, create_controller(parameters + 0.025 * directions), iteration)
        gradient = (scores.argsort().argsort() / POPULATION_SIZE - 0.5) @ directions
        momentum, variance = 0.9 * momentum + 0.1 * gradient, 0.99 * variance + 0.01 * gradient**2
        learning_rate = 0.015 * (1 - iteration / CEILING_ITERATION_COUNT)
        parameters = parameters + learning_rate * momentum / np.sqrt(variance / (1 - 0.99 ** (iteration + 1)) + 1e-12)
    return create_controller(parameters[None])


def calibrate_simulator(name: str) -> dict[str, object]:
    simulator_type = SIMULATORS[name]
    rule = optimise_rule(simulator_type)
    # The optimised rule can be a local optimum, so the search also starts from the average one.
    controllers = (optimise_ceiling(simulator_type, start) for start in [rule, np.array(simulator_type.average_rule)])
    ceiling = max(compute_held_out_returns(simulator_type, controller).mean() for controller in controllers)
    return {"skilled_rule": [float(f"{value:.4g}") for value in rule], "ceiling": float(f"{ceiling:.6g}")}


if __name__ == "__main__":
    with ProcessPoolExecutor() as executor:
        calibration = dict(zip(SIMULATORS, executor.map(calibrate_simulator, SIMULATORS), strict=True))
    CALIBRATION_PATH.write_text(json.dumps(calibration, indent=2) + "\n")
