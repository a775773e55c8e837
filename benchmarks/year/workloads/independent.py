"""Adapts benchmarks/independent."""

import math
from array import array
from dataclasses import fields, replace
from typing import Any

import numpy as np

from benchmarks.independent import fleet, historian, network

from ..scenarios import DAYS_PER_YEAR, Array, Disturbance, Scenario
from ..workload import (
    STEP_SECONDS,
    STEPS_PER_DAY,
    STEPS_PER_HOUR,
    STEPS_PER_YEAR,
    Action,
    Controller,
    Outcome,
    Simulation,
    Site,
    Table,
    Workload,
)
from .template import (
    IDEAL_TEMPERATURES,
    NEW_BOILER_EFFICIENCY_FACTOR,
    adapt_template,
    add_unmet_heat_cost,
    compute_avoidable_cost,
    create_config,
)

WARM_UP_STEPS = 2 * STEPS_PER_DAY
TUNING_EPISODE_COUNT = 18
# The relative cost that the ceiling's tuning adds per unit of violation rate above the own operator's.
VIOLATION_PENALTY = 10.0


def draw_inputs(plant: Any, year_index: int = 0, scenario: Scenario | None = None) -> Any:
    """Returns the inputs of the log's period and of the two years after it."""
    start_index = plant.log_days * STEPS_PER_DAY + year_index * STEPS_PER_YEAR

    def adjust_outdoor(outdoor: Array) -> Array:
        if scenario:
            year = outdoor[start_index : start_index + STEPS_PER_YEAR]
            year[:] = scenario.adjust_outdoor(year)
        return outdoor

    inputs = fleet.draw_scenario(plant, 2 * DAYS_PER_YEAR, adjust_outdoor)
    # Arrays take a quarter of the memory of lists.
    columns: list[Any] = [array("d", getattr(inputs, field.name)) for field in fields(inputs)]
    return fleet.Scenario(*columns)


def tune_ceiling(plant: Any) -> list[float]:
    """Tunes `Plant.compute_ceiling_action` by coordinate descent on episodes of the second year."""
    inputs = draw_inputs(plant)
    starts = plant.log_days * STEPS_PER_DAY + np.linspace(1, 2, TUNING_EPISODE_COUNT, endpoint=False) * STEPS_PER_YEAR

    def run_episodes(weights: list[float] | None) -> Array:
        outcomes = []
        for start_index in starts.astype(int).tolist():
            simulation = Plant(plant, inputs, start_index, weights, STEPS_PER_DAY // 2)
            outcomes += [simulation.apply_action(simulation.get_own_action())[1] for _ in range(STEPS_PER_DAY)]
        return np.asarray(np.mean(outcomes, axis=0)[:2])

    def compute_loss(weights: list[float]) -> float:
        cost, violation_rate = run_episodes(weights)
        return float(cost / own_cost + VIOLATION_PENALTY * max(0, violation_rate - own_violation_rate))

    own_cost, own_violation_rate = run_episodes(None)
    best_weights = [3.0, 3.0, 0.0, 3.0]
    best_loss = compute_loss(best_weights)
    for step_size in (4.0, 2.0, 1.0, 0.5):
        for move in step_size * np.vstack([-np.eye(4), np.eye(4)]):
            while (loss := compute_loss(weights := (best_weights + move).tolist())) < best_loss - 1e-4:
                best_weights, best_loss = weights, loss
    return best_weights


class Fleet(Workload):
    name = "independent"
    action_names = historian.COLUMNS[-2:]
    meter_name = "fuel_meter"

    def create_task(self, template: Table) -> Table:
        task = adapt_template(template)
        return add_unmet_heat_cost(task) if self.is_unmet_heat_priced else task

    def create_site(self, site_index: int) -> Site:
        plant = fleet.draw_fleet(self.seed, self.site_count)[site_index]
        simulation, start_seconds = Plant(plant, draw_inputs(plant), 0, None, 0), int(plant.start_time.timestamp())
        times = range(start_seconds, start_seconds + plant.log_days * STEPS_PER_DAY * STEP_SECONDS, STEP_SECONDS)
        rows, heat_losses = [], []
        for time in times:
            readings = simulation.read_sensors()
            action, _ = simulation.apply_action(simulation.get_own_action())
            heat_losses.append(simulation.network.compute_heat_loss())
            if readings:
                rows.append(readings | dict(zip(self.action_names, action, strict=True), timestamp=time))
        names = ["timestamp", "fuel_price", "unmet_power", *historian.list_channels(plant)]
        history = {name: np.array([row[name] for row in rows], dtype=float) for name in names}
        limits = {
            "supply_setpoint": dict(
                zip(("min", "max"), plant.supply_limits, strict=True), ramp_per_hour=plant.ramp_per_hour
            )
        }
        if plant.has_pressure_setpoint:
            limits["pressure_setpoint"] = dict(zip(("min", "max"), plant.pressure_limits, strict=True))
        heat_loss, design_flow = float(np.mean(heat_losses)), 3.65 * plant.design_flow
        config = create_config(
            plant.seed, plant.time_zone, plant.electricity_price, heat_loss, design_flow, history, limits
        )
        traits = ["stale"] * (plant.operator in ("script", "seasonal")) + ["heat pump"] * (plant.source == "heat_pump")
        return Site(plant.name, traits + ["lacks sensor"] * (not plant.has_remote_sensors), config, history, times.stop)

    def start_plant(self, site_index: int, year_index: int, scenario: Scenario, controller: Controller) -> Simulation:
        plants = fleet.draw_fleet(self.seed, self.site_count)
        plant, weights = plants[site_index], None
        inputs = draw_inputs(plant, year_index, scenario)
        if controller == "best":
            best = min(plants, key=lambda plant: plant.supply_margin + plant.pressure_margin)
            rules = {name: getattr(best, name) for name in ("operator", "supply_margin", "pressure_margin")}
            best_inputs = draw_inputs(replace(plant, **rules), year_index, scenario)
            inputs = replace(inputs, own_supply=best_inputs.own_supply, own_pressure=best_inputs.own_pressure)
        if controller == "ceiling":
            weights = self.load_cached(f"site{site_index}-ceiling", lambda: tune_ceiling(plant))
        return Plant(
            plant, inputs, plant.log_days * STEPS_PER_DAY + year_index * STEPS_PER_YEAR, weights, WARM_UP_STEPS
        )


class Plant(Simulation):
    def __init__(
        self, plant: Any, inputs: Any, start_index: int, ceiling_weights: list[float] | None, warm_up_steps: int
    ) -> None:
        self.plant, self.inputs, self.ceiling_weights = plant, inputs, ceiling_weights
        self.limits = (*plant.supply_limits, *plant.pressure_limits, plant.ramp_per_hour / STEPS_PER_HOUR)
        self.network = network.Network(plant, inputs, start_index - warm_up_steps)
        self.sensors: Any = None
        self.unmet_power = 0.0
        # The name, the index and the historian's levels per unit of each sensor.
        self.channels = [
            (name, historian.COLUMNS.index(name), channel.scale * 10**channel.digit_count)
            for name, channel in historian.list_channels(plant).items()
            if name not in Fleet.action_names
        ]
        for _ in range(warm_up_steps):
            self.apply_action(self.get_own_action())

    def set_disturbance(self, disturbance: Disturbance) -> None:
        self.disturbance = disturbance
        self.network.plant = replace(self.plant, fuel_price=self.plant.fuel_price * disturbance.fuel_price_factor)
        self.network.customer_temperature_rise = disturbance.customer_temperature_rise
        self.network.efficiency_factor = NEW_BOILER_EFFICIENCY_FACTOR if disturbance.has_new_boiler else 1.0
        self.network.max_pressure = disturbance.compute_delivered_pressure(self.plant.pressure_limits[1])

    def read_sensors(self) -> dict[str, float] | None:
        # The ceiling's tuning starts many plants, and reads no sensor.
        self.sensors = self.sensors or historian.Sensors(self.plant, len(self.inputs.outdoor))
        if not self.sensors.is_recorded[self.network.step_index]:
            return None
        values, failed_index = self.sensors.read_values(self.network)
        readings = {
            name: math.nan if index == failed_index else round(values[index] * level_count) / level_count
            for name, index, level_count in self.channels
        }
        return readings | {"fuel_price": self.network.plant.fuel_price, "unmet_power": round(self.unmet_power, 3)}

    def compute_ceiling_action(self, weights: list[float]) -> tuple[float, float]:
        """A heating curve on the true demand, and a loop that holds the true remote pressure."""
        plant, state = self.plant, self.network.state
        floor_margin, curve_margin, slope, pressure_margin = weights
        fraction = self.inputs.space_demand[self.network.step_index] / (1 - fleet.HOT_WATER_SHARE)
        curve = 58 + (plant.design_supply - 58) * fraction + curve_margin + 3 * slope * (fraction - 0.5)
        error = network.MIN_REMOTE_PRESSURE + 0.1 * pressure_margin - state.remote_pressure
        supply = max(curve, plant.supply_floor + floor_margin) + self.disturbance.customer_temperature_rise
        return supply, self.network.pressure_setpoint + error * (state.flow > 0)

    def get_own_action(self) -> Action:
        if self.ceiling_weights:
            return self.limit_action(self.compute_ceiling_action(self.ceiling_weights))
        index = self.network.step_index
        return self.limit_action(
            self.disturbance.add_operator_reaction(self.inputs.own_supply[index], self.inputs.own_pressure[index])
        )

    def limit_action(self, action: Action) -> Action:
        min_supply, max_supply, min_pressure, max_pressure, ramp = self.limits
        previous = self.network.supply_setpoint
        supply = min(max(action[0], min_supply, previous - ramp), max_supply, previous + ramp)
        return supply, min(max(action[1], min_pressure), max_pressure)

    def apply_action(self, action: Action) -> tuple[Action, Outcome]:
        model, index = self.network, self.network.step_index
        supply, pressure = applied = self.limit_action(action)
        cost, is_violation, unmet_heat, demand = model.advance(
            supply, self.disturbance.compute_delivered_pressure(pressure)
        )
        model.pressure_setpoint = pressure
        efficiency = network.compute_efficiency(self.plant.source, *IDEAL_TEMPERATURES, self.inputs.outdoor[index])
        heat_price = model.plant.fuel_price / (efficiency * model.efficiency_factor * self.inputs.fuel_quality[index])
        useful_power = model.state.heat_load - model.compute_heat_loss()
        self.unmet_power = unmet_heat * self.plant.design_power
        cost = compute_avoidable_cost(cost, heat_price, useful_power, self.unmet_power)
        return applied, (cost, is_violation, unmet_heat, demand)
