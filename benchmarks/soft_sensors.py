"""Measures a year's true violations under a controller that lowers the setpoints to the soft sensors' bounds.

Every plant of benchmarks/year acts as if it lacked its remote sensors, and no supervisor intervenes.
Run it with `python -m benchmarks.soft_sensors`. journal/decisions/supervisor/soft-sensors.md has the results.
"""

import argparse
import math
import tomllib
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from importlib import import_module
from itertools import product
from pathlib import Path
from types import CodeType

import numpy as np

from .year.expressions import compile_expression
from .year.scenarios import Array, draw_scenario
from .year.workload import STEPS_PER_DAY, STEPS_PER_YEAR, Action, Site, Table, Workload

TEMPLATE_PATH = Path(__file__).parents[1] / "examples/district-heating/task.toml"
SEASON_DAYS = {"all": (0, 366), "winter": (0, 60), "spring": (90, 150), "summer": (170, 230)}
MIN_ROW_COUNT = 2000
# In K, and in K per step.
MAX_SUPPLY_DROP, SUPPLY_DROP_RATE, SUPPLY_RECOVERY_RATE = 15.0, 0.05, 0.5
MAX_FLOW_FRACTION = 0.95
# For the template's first constraint, which declares none.
SETPOINT_PRESSURE_SENSOR = {"source": "pressure_setpoint", "loss": "flow^2", "reserve": 0.2}


@dataclass
class SoftSensor:
    source: CodeType
    loss: CodeType
    min_value: float
    constant: float

    def compute_margin(self, values: Table) -> float:
        return float(eval(self.source, values) - self.constant * eval(self.loss, values) - self.min_value)


def calibrate_sensor(constraint: Table, columns: Table, quantile: float) -> SoftSensor:
    declaration, values = constraint["soft_sensor"], columns | {"min": np.minimum, "max": np.maximum}
    source, loss = (compile_expression(declaration[key]) for key in ("source", "loss"))
    constant = np.nanquantile((eval(source, values) - constraint["min"]) / eval(loss, values), quantile)
    return SoftSensor(source, loss, constraint["min"] + declaration["reserve"], float(constant))


class BoundController:
    def __init__(self, sensors: dict[str, SoftSensor], site: Site, moves_pressure: bool) -> None:
        self.sensors, self.moves_pressure, self.supply_drop = sensors, moves_pressure, 0.0
        self.max_flow = MAX_FLOW_FRACTION * site.config.get("limits", {}).get("network_flow", {}).get("max", math.inf)

    def lower_action(self, values: Table, action: Action) -> Action:
        supply, pressure, *others = action
        values |= {"supply_temperature": supply, "pressure_setpoint": pressure, "pump_pressure": pressure}
        pressure_margin = max(0.0, self.sensors["customer_pressure"].compute_margin(values))
        if sensor := self.sensors.get("customer_temperature"):
            change = SUPPLY_DROP_RATE if pressure_margin and values["flow"] < self.max_flow else -SUPPLY_RECOVERY_RATE
            self.supply_drop = max(0.0, min(self.supply_drop + change, MAX_SUPPLY_DROP, sensor.compute_margin(values)))
        return supply - self.supply_drop, pressure - self.moves_pressure * pressure_margin, *others


def compare_controllers(options: argparse.Namespace, name: str, key: tuple[int, int]) -> list[float] | None:
    """Returns the figures that `main` prints, or None if the plant's log cannot calibrate every soft sensor."""
    seed, index = key
    fleet_class = import_module(f"benchmarks.year.workloads.{name}").Fleet
    workload: Workload = fleet_class(seed, options.sites, options.cache, options.field_plant)
    site = workload.load_cached(f"site{index}", lambda: workload.create_site(index))
    task = workload.create_task(tomllib.loads(TEMPLATE_PATH.read_text()))
    task["constraints"][0].setdefault("soft_sensor", SETPOINT_PRESSURE_SENSOR)
    constraints = [constraint for constraint in task["constraints"] if "soft_sensor" in constraint]
    bounds = [(compile_expression(constraint["expression"]), constraint["min"]) for constraint in constraints]
    defaults = site.config["constants"] | {"remote_pressure": math.nan, "remote_temperature": math.nan}
    scenario = draw_scenario(options.fault, seed, index, site.start_unix_seconds, None)

    def run_year(
        own_actions: Array | None, controller: BoundController | None = None, rows: list[Table] | None = None
    ) -> tuple[Array, Array]:
        """Returns the mean outcome and the applied actions. Replaying `own_actions` keeps them independent of the
        applied ones, from which a plant's ramp starts."""
        plant, outcomes, actions = workload.start_plant(index, 0, scenario, "own"), [], []
        for step in range(STEPS_PER_YEAR):
            if step % STEPS_PER_DAY == 0:
                plant.set_disturbance(scenario.get_disturbance(step // STEPS_PER_DAY, reacts_at_once=False))
            readings, is_violation_read = plant.read_sensors(), False
            action = plant.get_own_action() if own_actions is None else own_actions[step].tolist()
            if readings and readings["flow"] > 0:
                values = defaults | readings
                is_violation_read = any(eval(expression, values) < bound for expression, bound in bounds)
                action = controller.lower_action(values, action) if controller else action
            applied, outcome = plant.apply_action(action)
            if readings and rows is not None:
                rows.append(readings | {"pressure_setpoint": applied[1]})
            outcomes.append((*outcome, is_violation_read))
            actions.append(applied)
        return np.mean(outcomes, axis=0), np.array(actions)

    if "pressure_setpoint" not in site.history:
        return None
    own, own_actions = workload.load_cached(f"site{index}-own-actions-{options.fault}", lambda: run_year(None))
    if any(options.own_drops):
        rows: list[Table] = []
        own_actions[:, :2] -= options.own_drops
        own, own_actions = run_year(own_actions, rows=rows)
        history = {column: np.array([row[column] for row in rows]) for column in rows[0]}
        is_selected = history["flow"] > 0
    else:
        history, (start_day, end_day) = site.history, SEASON_DAYS[options.season]
        days = history["timestamp"] / 86_400 % 365.25
        is_selected = (history["flow"] > 0) & (start_day <= days) & (days < end_day)
    if is_selected.sum() < MIN_ROW_COUNT:
        return None
    history["pressure_setpoint"] = np.roll(history["pressure_setpoint"], 1)
    columns = defaults | {column: values[is_selected] for column, values in history.items()}
    sensors = {entry["name"]: calibrate_sensor(entry, columns, options.quantile) for entry in constraints}
    if any(sensor.constant <= 0 for sensor in sensors.values()):
        return None
    moves_pressure = options.ignore_requires or "requires" not in task["actions"][1]
    outcome, actions = run_year(own_actions, BoundController(sensors, site, moves_pressure))
    cost, violation, unmet_heat, _, read_violation = 100 * (outcome - own)
    drops = (own_actions - actions).mean(axis=0)[:2]
    return [cost / own[0], violation, unmet_heat / own[3], read_violation, 100 * max(own[1], own[4]), *drops]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--workloads", nargs="+", default=["field", "alliance", "independent", "pandapipes"])
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3, 4])
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--quantile", type=float, default=0.4)
    parser.add_argument("--fault", choices=["none", "pump-loss", "cold-spell", "customer-event"], default="none")
    parser.add_argument("--ignore-requires", action="store_true", help="move a pressure that the task withholds")
    log = parser.add_mutually_exclusive_group()
    log.add_argument("--season", choices=SEASON_DAYS, default="all", help="calibrate on this part of the log")
    log.add_argument("--own-drops", nargs=2, type=float, default=[0, 0], help="lower the own setpoints by K and bar")
    parser.add_argument("--cache", type=Path, default=Path("target/year-cache"))
    parser.add_argument("--field-plant", type=Path, default=Path("target/release/examples/field_plant"))
    parser.add_argument("--jobs", type=int)
    options = parser.parse_args()
    print("Workload, plants, mean cost %; the largest rise in points of violations, unmet heat and violations that")
    print("the hidden sensors read; the largest own violation rate in %; the mean drops in K and bar;")
    print("the own violation rate of each plant where a rise exceeds 0.2 points")
    keys = list(product(options.seeds, range(options.sites)))
    with ProcessPoolExecutor(options.jobs) as pool:
        for name in options.workloads:
            rows = np.array([row for row in pool.map(partial(compare_controllers, options, name), keys) if row])
            figures = "".join(
                f"{value:8.2f}" for value in (rows[:, 0].mean(), *rows[:, 1:5].max(axis=0), *rows[:, 5:].mean(axis=0))
            )
            own_rates = np.sort(rows[(rows[:, 1:4] > 0.2).any(axis=1), 4])
            print(f"{name:12}{len(rows):4}{figures}  {own_rates.round(1)}", flush=True)


if __name__ == "__main__":
    main()
