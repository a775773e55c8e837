"""Adapts benchmarks/alliance with its `--realistic` options. Its cost meter counts the avoidable cost."""

import tomllib
from collections import defaultdict
from typing import Any

import numpy as np

from benchmarks.alliance import evaluate, generate, simulator

from ..scenarios import Disturbance, Scenario
from ..workload import STEPS_PER_HOUR, STEPS_PER_YEAR, Action, Controller, Outcome, Simulation, Site, Table, Workload

OPTIONS: Table = defaultdict(bool, generate.REALISTIC_OPTIONS, exploration="manual", dither_scale=1.0)
LOGGED_DAYS_PER_MONTH = 15
START_UNIX_SECONDS = 1_767_225_600  # 1 January 2026, after the logged year
OBSERVATION_NAMES = [*list(generate.RANGES)[:4], *generate.CONTROLLED_NAMES, "fuel_price"]
# The plant parameter without which each optional column is absent.
OPTIONAL_COLUMNS = {"remote_pressure": "has_remote_sensor", "tank_level": "has_tank", "tank_rate": "has_tank"}


class Fleet(Workload):
    name = "alliance"
    action_names = simulator.ACTION_NAMES
    meter_name = "cost_meter"

    def sample_plants(self) -> list[Table]:
        return list(generate.sample_plants(self.site_count, OPTIONS, 1000 * self.seed))

    def create_task(self, template: Table) -> Table:
        task = tomllib.loads(generate.format_task(OBSERVATION_NAMES, OPTIONS))
        del task["reference"]
        for variable in task["observations"] + task["actions"]:
            variable["optional"] = variable["name"] in OPTIONAL_COLUMNS
        sensor = {"source": "pressure_setpoint", "loss": "flow^2", "constant": "pipe_resistance", "reserve": 0.2}
        constraint = {"name": "customer_pressure", "expression": "remote_pressure", "min": 0.5, "soft_sensor": sensor}
        return task | {"running": "flow > 0", "reward_unit": "EUR", "constraints": [constraint]}

    def create_site(self, site_index: int) -> Site:
        logs = generate.generate_logs(self.sample_plants(), OPTIONS, LOGGED_DAYS_PER_MONTH, 1000 * self.seed + 10)
        plant, columns = next(log for index, log in enumerate(logs) if index == site_index)
        columns["timestamp"] = columns["timestamp"].cast("int64").to_numpy()
        absent_names = [name for name, key in OPTIONAL_COLUMNS.items() if not plant[key]]
        for name in ("design_temperature", "has_tank", *absent_names):
            del columns[name]
        traits = ["stale"] * plant["is_stale"] + ["tank"] * plant["has_tank"]
        traits += ["lacks sensor"] * (not plant["has_remote_sensor"])
        limits = {"supply_setpoint": {"max": plant["supply_limit"]}}
        config = {"format": {"time_zone": "UTC"}, "constants": {}, "limits": limits}
        # The plant's name would tell its operator's quality.
        return Site(f"plant-{site_index:02}", traits, config, columns, START_UNIX_SECONDS)

    def find_best_operator(self) -> Table:
        """Returns the skilled operator's rules that cost least when they run every plant."""
        plants = self.sample_plants()
        parameters, weather, _ = simulator.create_episodes(plants, evaluate.EPISODE_COUNT, 4, seed=999)

        def compute_cost(rules: Table) -> float:
            operator = simulator.Operator(parameters | rules, OPTIONS, 3)
            return float(
                simulator.simulate_episodes(parameters, weather, operator, simulator.STEPS_PER_DAY)["cost"].sum()
            )

        skilled_plants = [plant for plant in plants if plant["name"].endswith("skilled")]
        return min(({key: plant[key] for key in evaluate.RULE_KEYS} for plant in skilled_plants), key=compute_cost)

    def start_plant(self, site_index: int, year_index: int, scenario: Scenario, controller: Controller) -> Simulation:
        plants, ceiling_weights = self.sample_plants(), None
        if controller == "best":
            plants[site_index] |= self.load_cached("best-operator", self.find_best_operator)
        if controller == "ceiling":
            ceiling_weights = self.load_cached("ceiling", lambda: evaluate.tune_ceiling(plants))
        return Plant(plants[site_index], [self.seed, site_index, year_index], scenario, ceiling_weights)


class Plant(Simulation):
    def __init__(self, plant: Table, seed: list[int], scenario: Scenario, ceiling_weights: Any) -> None:
        self.plant, parameters = plant, simulator.expand_plants([plant], 1)
        weather = simulator.sample_weather(parameters, np.zeros(1), STEPS_PER_YEAR, [*seed, 1], scenario.adjust_outdoor)
        self.operator = simulator.Operator(parameters, OPTIONS, [*seed, 2])
        noise = np.random.default_rng([*seed, 3]).standard_normal((STEPS_PER_YEAR, 4))
        curves = self.operator.compute_curves(weather["outdoor"], weather["hour"])
        self.inputs = np.hstack(
            [*(weather[name] for name in ("outdoor", "demand", "hour", "forecast")), *curves, noise]
        )
        self.network = simulator.Network(plant, weather["demand"].item(0), simulator.SCALAR_MATH)
        self.ceiling = None if ceiling_weights is None else simulator.create_tuned_controller(plant, ceiling_weights)
        self.step_index, self.cost_meter = 0, 1e5

    def set_disturbance(self, disturbance: Disturbance) -> None:
        self.disturbance = disturbance
        self.network.parameters = self.plant | {"fuel_price": self.plant["fuel_price"] * disturbance.fuel_price_factor}
        self.network.customer_temperature_rise = disturbance.customer_temperature_rise
        self.network.source_loss_factor = 0.5 if disturbance.has_new_boiler else 1.0

    def read_sensors(self) -> dict[str, float]:
        outdoor, self.demand, self.hour, self.forecast, *values = self.inputs[self.step_index].tolist()
        self.curves = values[:3]
        self.sensors: dict[str, float] = self.network.read_sensors(outdoor, self.demand, values[3:])
        self.sensors["cost_meter"] = self.cost_meter
        return self.sensors

    def get_own_action(self) -> Action:
        if self.ceiling:
            supply, pressure, tank_rate = self.ceiling(0, self.sensors | simulator.encode_hour(self.hour), {}).tolist()
        else:
            if self.step_index % STEPS_PER_HOUR == 0:
                self.operator.change_offsets(self.hour, self.forecast, self.network.unmet)
            supply, pressure, tank_rate = self.curves
            supply, pressure = supply + self.operator.offset.item(), pressure + self.operator.pressure_offset.item()
        action: Action = self.network.clamp_action(*self.disturbance.add_operator_reaction(supply, pressure), tank_rate)
        return action

    def apply_action(self, action: Action) -> tuple[Action, Outcome]:
        supply, pressure, tank_rate = applied = self.network.clamp_action(*action)
        pressure = self.disturbance.compute_delivered_pressure(pressure)
        cost = (
            self.network.advance_step(self.demand, supply, pressure, tank_rate) * self.plant["size_mw"] / STEPS_PER_HOUR
        )
        self.cost_meter += cost
        self.step_index += 1
        unmet = self.network.unmet
        return applied, (cost, unmet > simulator.UNMET_TOLERANCE, unmet * self.demand, self.demand)
