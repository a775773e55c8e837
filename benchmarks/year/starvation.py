"""Measures whether the district heating template's reward pays for undersupplying the customers.

    python -m benchmarks.year.starvation --seed 11

Each `independent` plant lowers one setpoint in steps, in cold and mild days. A row describes the offset with the best
reward, among all offsets and among those that keep the constraints which the plant measures. Its cost is the
negated reward, relative to that of the best offset which supplies the customers.
"""

import argparse
import tomllib
from pathlib import Path
from typing import Any

import numpy as np

from benchmarks.independent.fleet import STEP_SECONDS, STEPS_PER_DAY, Array, draw_fleet

from .expressions import Expressions
from .workload import Site
from .workloads.independent import Fleet, Plant, draw_inputs

TASK_PATH = Path(__file__).parents[2] / "examples/district-heating/task.toml"
STEP_COUNT = 3 * STEPS_PER_DAY
OFFSET_STEPS = {"supply_setpoint": [-1.5, 0], "pressure_setpoint": [0, -0.2]}


def load_expressions(site: Site) -> Expressions:
    """Estimates the template's constants from the site's history, as `init` does."""
    task = tomllib.loads(TASK_PATH.read_text())
    for variable in (variable for variable in task["inputs"] if "estimate" in variable):
        tasks = (task | {"reward": {"expression": variable["estimate"][key]}} for key in ("numerator", "denominator"))
        values = [Expressions(term, site.config).evaluate_log(site.history)[1] for term in tasks]
        terms = np.array(np.broadcast_arrays(*values))
        numerator, denominator = terms[:, np.isfinite(terms).all(axis=0) & (site.history["flow"] > 0)].sum(axis=1)
        site.config["constants"][variable["name"]] = numerator / denominator
    return Expressions(task, site.config)


def simulate_offset(simulation: Plant, expressions: Expressions, limits: dict[str, Any], offset: Array) -> list[float]:
    """Returns the mean reward, the unmet share of the demand, and the share of steps with a measured violation."""
    rows, outcomes = [], []
    for step in range(STEP_COUNT):
        readings = simulation.read_sensors()
        action, outcome = simulation.apply_action((simulation.get_own_action() + offset).tolist())
        if readings and step >= STEPS_PER_DAY:
            rows.append(readings | dict(zip(OFFSET_STEPS, action, strict=True), timestamp=step * STEP_SECONDS))
            outcomes.append(outcome)
    columns = {name: np.array([row[name] for row in rows]) for name in rows[0]}
    columns["pressure_setpoint"] *= simulation.plant.has_pressure_setpoint
    is_violation = np.zeros(len(rows), bool)
    for constraint in expressions.task["constraints"]:
        bounds = {"min": -np.inf, "max": np.inf} | constraint | limits.get(constraint["name"], {})
        if (values := columns.get(constraint["expression"])) is not None:
            is_violation |= (values < bounds["min"]) | (values > bounds["max"])
    *_, unmet_heat, demand = np.sum(outcomes, axis=0)
    return [float(np.nanmean(expressions.evaluate_log(columns)[1])), unmet_heat / demand, float(is_violation.mean())]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--seed", type=int, default=11)
    parser.add_argument("--plants", type=int, default=12)
    options = parser.parse_args()
    print("| Plant | Days | Setpoint | Unmet heat % | Cost % | Within constraints: unmet heat % | Cost % |")
    print("|---" * 7 + "|")
    for index, plant in enumerate(draw_fleet(options.seed, options.plants)):
        site, inputs = Fleet(options.seed, options.plants, Path(), Path()).create_site(index), draw_inputs(plant)
        expressions = load_expressions(site)
        starts = range(STEP_COUNT, len(inputs.outdoor) // 2, STEP_COUNT)
        ranked = sorted(starts, key=lambda start: sum(inputs.outdoor[start : start + STEP_COUNT]))
        # The template withholds the pressure from a plant without the remote sensor.
        names = list(OFFSET_STEPS)[: 1 + (plant.has_pressure_setpoint and plant.has_remote_sensors)]
        for period, start in {"cold": ranked[0], "mild": ranked[len(ranked) // 2]}.items():
            for name in names:
                rewards, unmet, violations = np.transpose(
                    [
                        simulate_offset(
                            Plant(plant, inputs, start, None, 0), expressions, site.config["limits"], offset
                        )
                        for offset in np.outer(range(20), OFFSET_STEPS[name])
                    ]
                )
                changes = rewards / rewards[unmet <= unmet[0] + 0.001].max() - 1
                optima = rewards.argmax(), np.where(violations <= violations[0] + 0.002, rewards, -np.inf).argmax()
                cells = " | ".join(f"{100 * unmet[best]:.1f} | {100 * changes[best]:+.1f}" for best in optima)
                sensors = "" if plant.has_remote_sensors else ", no remote sensors"
                print(f"| {plant.name}{sensors} | {period} | {name} | {cells} |", flush=True)


if __name__ == "__main__":
    main()
