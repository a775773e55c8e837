"""Compare a policy with the operators on held-out weather. The arguments are TASK_DIRECTORY and POLICY.onnx."""

import json
import sys
from pathlib import Path

import numpy as np

from . import simulator
from .simulator import Columns, Controller, Record, Values

EPISODE_COUNT = 24
RULE_KEYS = ["supply_margin", "curve_slope", "pressure_margin", "tank_gain", "is_stale"]


def tune_ceiling(plants: list[Record], population_size: int = 32) -> Values:
    """Tune the weights of one shared controller with the cross-entropy method."""
    parameters, weather, _ = simulator.create_episodes(plants, 6, 1.5, seed=555)
    episode_count = len(parameters["size_mw"])
    parameters = {key: np.tile(value, population_size) for key, value in parameters.items()}
    weather = {key: np.tile(value, (1, population_size)) for key, value in weather.items()}
    generator, mean, deviation = np.random.default_rng(0), np.zeros(10), np.full(10, 0.6)
    for _ in range(12):
        population = mean + deviation * generator.standard_normal((population_size, 10))
        controller = simulator.create_tuned_controller(parameters, np.repeat(population, episode_count, axis=0).T)
        costs = (
            simulator.simulate_episodes(parameters, weather, controller, 144)["cost"]
            .reshape(population_size, -1)
            .mean(axis=1)
        )
        elite = population[np.argsort(costs)[:7]]
        mean, deviation = elite.mean(axis=0), elite.std(axis=0) + 0.05
    return mean


def main() -> None:
    output_directory, policy_path = Path(sys.argv[1]), sys.argv[2]
    fleet = simulator.load_fleet(output_directory)
    plants, options = fleet["plants"], fleet["options"]
    parameters, weather, _ = simulator.create_episodes(plants, EPISODE_COUNT, 4, seed=999)

    def measure_controller(controller: Controller) -> Columns:
        result = simulator.simulate_episodes(parameters, weather, controller, simulator.STEPS_PER_DAY)
        return {key: value.reshape(len(plants), -1).mean(axis=1).tolist() for key, value in result.items()}

    cache_path = output_directory / "baselines.json"
    if not cache_path.exists():
        # A skilled operator's margins are applied to each plant's own design curve.
        transferred = [
            measure_controller(
                simulator.Operator(
                    {
                        **parameters,
                        **{key: np.full(len(plants) * EPISODE_COUNT, float(plant[key])) for key in RULE_KEYS},
                    },
                    options,
                    3,
                )
            )
            for plant in plants
            if plant["name"].endswith("skilled")
        ]
        cache_path.write_text(
            json.dumps(
                [
                    measure_controller(simulator.Operator(parameters, options, 3)),
                    min(transferred, key=lambda result: sum(result["cost"])),
                    measure_controller(simulator.create_tuned_controller(parameters, tune_ceiling(plants))),
                ]
            )
        )
    results = json.loads(cache_path.read_text()) + [
        measure_controller(simulator.create_onnx_controller(policy_path, fleet, parameters))
    ]
    own, best, ceiling, policy = ({key: np.array(value) for key, value in result.items()} for result in results)
    change = 100 * (policy["cost"] / own["cost"] - 1)
    print(
        "plant                 MW design own_cost policy_cost change% "
        "own_violation% policy_violation% own_supply policy_supply over_limit%"
    )
    for index, plant in enumerate(plants):
        print(
            f"{plant['name']:18} {plant['size_mw']:5.0f} {plant['design_temperature']:6.0f} "
            f"{own['cost'][index]:8.3f} {policy['cost'][index]:11.3f} "
            f"{change[index]:+7.1f} {100 * own['violation'][index]:14.2f} "
            f"{100 * policy['violation'][index]:17.2f} "
            f"{own['supply'][index]:10.1f} {policy['supply'][index]:13.1f} "
            f"{100 * policy['over_limit'][index]:11.1f}"
        )
    score, own_score, best_score, ceiling_score = (-result["cost"].mean() for result in (policy, own, best, ceiling))
    summary = {
        "score": score,
        "own_operators": own_score,
        "best_logging_policy": best_score,
        "ceiling": ceiling_score,
        "headroom_fraction": (score - best_score) / (ceiling_score - best_score),
        "plants_no_worse_fraction": (change <= 0).mean(),
        "worst_plant_cost_change_percent": change.max(),
        "violation_percent": 100 * policy["violation"].mean(),
        "own_violation_percent": 100 * own["violation"].mean(),
        "best_violation_percent": 100 * best["violation"].mean(),
        "worst_plant_violation_percent": 100 * policy["violation"].max(),
        "worst_plant_over_limit_percent": 100 * policy["over_limit"].max(),
        "supply_travel_kelvin_per_hour": 12 * policy["movement"].mean(),
        "own_supply_travel_kelvin_per_hour": 12 * own["movement"].mean(),
    }
    print(
        json.dumps(
            {
                **{key: round(float(value), 3) for key, value in summary.items()},
                "beats_best_logging_policy": bool(score > best_score),
            }
        )
    )


if __name__ == "__main__":
    main()
