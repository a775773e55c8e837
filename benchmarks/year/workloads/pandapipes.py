"""Adapts benchmarks/pandapipes."""

from typing import Any

import numpy as np
import pandas as pd

from benchmarks.pandapipes import generate, historian, network, references
from benchmarks.pandapipes import plant as simulator

from ..scenarios import DAYS_PER_YEAR, Array, Disturbance, Scenario
from ..workload import STEPS_PER_HOUR, Action, Controller, Outcome, Simulation, Site, Table, Workload
from .template import (
    IDEAL_TEMPERATURES,
    NEW_BOILER_EFFICIENCY_FACTOR,
    adapt_template,
    add_unmet_heat_cost,
    compute_avoidable_cost,
    create_config,
)

SENSOR_NAMES = simulator.COLUMNS[: simulator.SETPOINT_SLICE.start]
LEVEL_COUNTS = [10**count for count in historian.DECIMAL_COUNTS]


class Fleet(Workload):
    name = "pandapipes"
    action_names = simulator.COLUMNS[simulator.SETPOINT_SLICE]
    meter_name = "fuel_meter"

    def create_task(self, template: Table) -> Table:
        task = adapt_template(template)
        return add_unmet_heat_cost(task) if self.is_unmet_heat_priced else task

    def load_plant(self, site_index: int) -> tuple[Any, Array]:
        plant = simulator.sample_plant(self.seed, site_index)
        return plant, self.load_cached(f"site{site_index}-table", lambda: network.tabulate_network(plant.network))

    def create_site(self, site_index: int) -> Site:
        plant, table = self.load_plant(site_index)
        timestamps, readings, unmet_heat = generate.simulate_history(plant, table)
        readings = np.round(readings * LEVEL_COUNTS) / LEVEL_COUNTS
        history = {name: readings[:, simulator.COLUMNS.index(name)] for name in historian.get_tags(plant)}
        history |= {
            "timestamp": timestamps.as_unit("s").asi8,
            "fuel_price": np.full(len(readings), plant.get_fuel_price()),
            "unmet_power": np.round(unmet_heat * STEPS_PER_HOUR, 3),
        }
        bounds = np.column_stack([simulator.SETPOINT_MINIMA, simulator.SETPOINT_MAXIMA, simulator.RAMPS_PER_HOUR])
        limits = {
            name: dict(zip(("min", "max", "ramp_per_hour"), values, strict=True))
            for name, values in zip(self.action_names, bounds.tolist(), strict=True)
        }
        heat_loss = generate.compute_mean_heat_loss(plant, table)
        design_flow = plant.network.get_design_flow() / network.DENSITY * 3600
        config = create_config(
            plant.seed, simulator.TIME_ZONE, simulator.ELECTRICITY_PRICE, heat_loss, design_flow, history, limits
        )
        traits = ["stale"] * plant.is_stale + ["heat pump"] * (plant.source == "heat_pump")
        traits += ["lacks sensor"] * (not plant.has_remote_sensors)
        return Site(plant.site_id, traits, config, history, int(simulator.LOG_END.timestamp()))

    def start_plant(self, site_index: int, year_index: int, scenario: Scenario, controller: Controller) -> Simulation:
        plant, table = self.load_plant(site_index)
        start = simulator.LOG_END + pd.Timedelta(days=year_index * DAYS_PER_YEAR)
        conditions = simulator.sample_conditions(
            plant, start, DAYS_PER_YEAR, references.EVALUATION_STREAM, scenario.adjust_outdoor
        )
        if controller == "own":
            return Plant(plant, table, conditions, simulator.compute_operator_setpoints(plant, table, conditions))
        if controller == "best":
            plants = [simulator.sample_plant(self.seed, index) for index in range(self.site_count)]
            curves = simulator.design_curves(plant, table) + references.find_best_margins(plants)
        else:
            curves = self.load_cached(f"site{site_index}-ceiling", lambda: references.tune_curves(plant, table))
        return Plant(plant, table, conditions, simulator.evaluate_curves(curves, conditions))


class Plant(Simulation):
    def __init__(self, plant: Any, table: Array, conditions: Any, setpoints: Array) -> None:
        self.plant, self.conditions, self.setpoints = plant, conditions, setpoints
        self.model = simulator.Simulator(plant, table, conditions, setpoints[0])
        # The sensors' error is affine in the true value.
        self.sensor_offsets = simulator.measure_rows(np.zeros(simulator.ROW_LENGTH), conditions.sensor_noise)
        self.sensor_gains = (
            simulator.measure_rows(np.ones(simulator.ROW_LENGTH), conditions.sensor_noise) - self.sensor_offsets
        )
        self.source_index = simulator.SOURCES.index(plant.source)
        # The first step runs twice, since the first reading needs a row.
        self.row = self.model.apply_setpoints(setpoints[:1])[0].tolist()
        self.model.step_index = 0

    def set_disturbance(self, disturbance: Disturbance) -> None:
        self.disturbance = disturbance
        self.fuel_price = self.plant.get_fuel_price() * disturbance.fuel_price_factor
        self.efficiency_factor = NEW_BOILER_EFFICIENCY_FACTOR if disturbance.has_new_boiler else 1.0
        self.model.change_plant(
            self.fuel_price, self.efficiency_factor, disturbance.pressure_factor, disturbance.customer_temperature_rise
        )

    def read_sensors(self) -> dict[str, float]:
        index = self.model.step_index
        gains, offsets = self.sensor_gains[index].tolist(), self.sensor_offsets[index].tolist()
        readings = {
            name: round((value * gain + offset) * level_count) / level_count
            for name, value, gain, offset, level_count in zip(
                SENSOR_NAMES, self.row, gains, offsets, LEVEL_COUNTS, strict=False
            )
        }
        unmet_power = round(self.row[simulator.UNMET_HEAT_INDEX] * STEPS_PER_HOUR, 3)
        return readings | {"fuel_price": self.fuel_price, "unmet_power": unmet_power}

    def get_own_action(self) -> Action:
        return self.disturbance.add_operator_reaction(*self.setpoints[self.model.step_index].tolist())

    def apply_action(self, action: Action) -> tuple[Action, Outcome]:
        efficiency = self.efficiency_factor * self.conditions.efficiency_factors.item(self.model.step_index)
        self.row = row = self.model.apply_setpoints(np.array([action], dtype=float))[0].tolist()
        efficiency *= simulator.compute_efficiency(self.source_index, *IDEAL_TEMPERATURES, row[0])
        useful_power, unmet_heat = row[1] - row[simulator.HEAT_LOSS_INDEX], row[simulator.UNMET_HEAT_INDEX]
        cost = compute_avoidable_cost(
            row[simulator.COST_INDEX], self.fuel_price / efficiency, useful_power, unmet_heat * STEPS_PER_HOUR
        )
        is_violation = simulator.is_violation(
            row[simulator.REMOTE_PRESSURE_INDEX], row[simulator.REMOTE_TEMPERATURE_INDEX]
        )
        return row[simulator.SETPOINT_SLICE], (cost, is_violation, unmet_heat, row[simulator.DEMAND_INDEX])
