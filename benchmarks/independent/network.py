"""A heat source and a trunk line with three customer groups. The pipe model conserves energy."""

from math import sqrt
from typing import NamedTuple

from .fleet import (
    HOT_WATER_SHARE,
    INDOOR_TEMPERATURE,
    RADIATOR_EXPONENT,
    STEP_SECONDS,
    STEPS_PER_HOUR,
    WATER_HEAT_CAPACITY,
    Plant,
    Scenario,
)

GROUP_SHARES = (0.45, 0.35, 0.2)  # of demand, from the nearest group to the farthest
SEGMENT_SHARES = (1.0, 0.55, 0.2)  # of design flow
BYPASS_SHARES = (0.25, 0.3, 0.45)
LOSS_SHARES = (0.55, 0.32, 0.13)
SUPPLY_CELL_COUNT = 4
RETURN_CELL_COUNT = 2
VALVE_PRESSURE_DROP = 0.4  # bar across a fully open substation at design flow
MEAN_OUTPUT_SHARE = 0.38  # of design power, over a year
MIN_REMOTE_PRESSURE = 0.5
MIN_REMOTE_TEMPERATURE = 60.0


class State(NamedTuple):
    """True values at the end of a step, in the units of the district heating template."""

    heat_load: float
    supply_temperature: float
    return_temperature: float
    flow: float
    remote_pressure: float
    remote_temperature: float
    fuel_meter: float
    pump_meter: float


class Outcome(NamedTuple):
    cost: float
    is_violation: bool  # the farthest customer is below the contractual pressure or temperature
    unmet_heat: float
    demand: float


def compute_efficiency(source: str, supply: float, return_temperature: float, outdoor: float) -> float:
    if source == "heat_pump":
        condenser = 0.7 * supply + 0.3 * return_temperature + 3
        return 0.55 * (condenser + 273.15) / max(25.0, condenser - 2 - 0.5 * outdoor)
    dry_efficiency = 0.93 - 0.0004 * (0.5 * (supply + return_temperature) - 60)
    if source == "condensing_gas":
        return dry_efficiency + min(0.1, 0.0035 * max(0.0, 56 - return_temperature))
    if source == "wood_chips":
        return dry_efficiency - 0.05 + min(0.22, 0.005 * max(0.0, 66 - return_temperature))
    return dry_efficiency


def advance_pipe(cells: list[float], inlet: float, exchange: float, loss: float, ground: float) -> float:
    """Implicit upwind step. `exchange` and `loss` are per step, relative to a cell's heat capacity."""
    divisor = 1 + exchange + loss
    for index, temperature in enumerate(cells):
        cells[index] = inlet = (temperature + exchange * inlet + loss * ground) / divisor
    return inlet


class Network:
    """Flows are fractions of the design flow, and heat rates are fractions of the design power."""

    def __init__(self, plant: Plant, scenario: Scenario, step_index: int = 0) -> None:
        self.plant = plant
        self.scenario = scenario
        self.step_index = step_index
        self.customer_temperature_rise = 0.0
        self.efficiency_factor = 1.0
        self.supply_setpoint = self.boiler_temperature = supply = scenario.own_supply[step_index]
        self.pressure_setpoint = scenario.own_pressure[step_index]
        self.supply_cells = [[supply] * SUPPLY_CELL_COUNT for _ in GROUP_SHARES]
        self.return_cells = [[42.0] * RETURN_CELL_COUNT for _ in GROUP_SHARES]
        self.heat_deficits = [0.0] * 3
        self.group_pressures = [1.5] * 3
        self.total_flow = 0.4
        self.state = State(0.3 * plant.design_power, supply, 42, plant.design_flow, 1.5, supply, 81_000, 950)
        self.design_difference: float = plant.design_supply - plant.design_return
        self.resistances = [plant.network_pressure_drop / 3 / share**2 for share in SEGMENT_SHARES]
        self.segment_masses = [share * plant.transport_hours * STEPS_PER_HOUR / 3 for share in SEGMENT_SHARES]
        # On average, both pipes together are 108 K above the ground.
        self.conductance = conductance = plant.loss_share * MEAN_OUTPUT_SHARE / 108 * self.design_difference
        self.losses = [conductance * share / mass for share, mass in zip(LOSS_SHARES, self.segment_masses, strict=True)]
        self.radiator_constant = (plant.design_supply - INDOOR_TEMPERATURE) * (plant.design_return - 28)
        self.max_pressure = plant.pressure_limits[1]

    def get_own_setpoints(self) -> tuple[float, float]:
        """The plant's controller ramps from the setpoint in force, whoever wrote it."""
        max_change = self.plant.ramp_per_hour / STEPS_PER_HOUR
        change = self.scenario.own_supply[self.step_index] - self.supply_setpoint
        supply = self.supply_setpoint + max(-max_change, min(max_change, change))
        return supply, self.scenario.own_pressure[self.step_index]

    def compute_heat_loss(self) -> float:
        """Returns the heat in MW that both pipes lost to the ground in the last step."""
        ground, loss = self.scenario.ground[self.step_index - 1], 0.0
        for share, supply, returned in zip(LOSS_SHARES, self.supply_cells, self.return_cells, strict=True):
            loss += share * (sum(supply) / SUPPLY_CELL_COUNT + sum(returned) / RETURN_CELL_COUNT - 2 * ground)
        return loss * self.conductance / self.design_difference * self.plant.design_power

    def compute_substation_flow(self, group: int, space: float, hot_water: float) -> float:
        supply = self.supply_cells[group][-1] - self.customer_temperature_rise
        radiator_load = (space / (1 - HOT_WATER_SHARE)) ** RADIATOR_EXPONENT
        radiator_return = 28 + self.radiator_constant * radiator_load / max(10.0, supply - INDOOR_TEMPERATURE)
        hot_water_return = 24 + 330 / max(10.0, supply - 42)
        flow = space / max(5.0, supply - radiator_return) + hot_water / max(5.0, supply - hot_water_return)
        return GROUP_SHARES[group] * flow * self.design_difference

    def solve_delivered_share(self, group: int, space: float, hot_water: float, flow_share: float) -> float:
        """Returns the share of the requested heat that `flow_share` of the requested flow delivers."""
        if flow_share >= 1:
            return 1.0
        flow = flow_share * self.compute_substation_flow(group, space, hot_water)
        lower, upper = 0.0, 1.0
        for _ in range(14):
            share = (lower + upper) / 2
            is_excessive = self.compute_substation_flow(group, share * space, share * hot_water) > flow
            lower, upper = (lower, share) if is_excessive else (share, upper)
        return lower

    def limit_flows(self, flows: list[float], pressure: float) -> list[float]:
        """Solves the hydraulics by bisection on the remote pressure, when a valve is fully open."""
        lower, upper = 0.0, pressure
        limited = flows[:]
        for _ in range(20):
            remote_pressure = local_pressure = (lower + upper) / 2
            segment_flow = 0.0
            for group in (2, 1, 0):
                limited[group] = min(flows[group], GROUP_SHARES[group] * sqrt(local_pressure / VALVE_PRESSURE_DROP))
                segment_flow += limited[group]
                local_pressure += self.resistances[group] * segment_flow**2
            lower, upper = (lower, remote_pressure) if local_pressure > pressure else (remote_pressure, upper)
        return limited

    def advance(self, supply_setpoint: float, pressure_setpoint: float) -> Outcome:
        plant, scenario, index = self.plant, self.scenario, self.step_index
        self.supply_setpoint, self.pressure_setpoint = supply_setpoint, pressure_setpoint
        self.step_index += 1
        is_running, ground = scenario.is_running[index], scenario.ground[index]
        space, hot_water = scenario.space_demand[index], scenario.hot_water_demand[index]
        response = 0.25 if plant.source == "wood_chips" else 0.55
        self.boiler_temperature += response * (supply_setpoint - self.boiler_temperature)
        supply = self.boiler_temperature + scenario.supply_error[index]

        space_requests = [space + min(0.2 * space, deficit / (6 * STEPS_PER_HOUR)) for deficit in self.heat_deficits]
        requested_flows = flows = [
            self.compute_substation_flow(group, space_requests[group], hot_water)
            + plant.bypass_share * BYPASS_SHARES[group] * sqrt(self.group_pressures[group])
            for group in range(3)
        ]
        near, middle, far = self.resistances
        pipe_drop = near * sum(flows) ** 2 + middle * (flows[1] + flows[2]) ** 2 + far * flows[2] ** 2
        pressure = pressure_setpoint if plant.has_pressure_setpoint else pipe_drop + 0.9
        pressure = min(pressure, self.max_pressure * (1.2 - 0.25 * self.total_flow**2)) if is_running else 0.0
        if pressure - pipe_drop < VALVE_PRESSURE_DROP * (flows[2] / GROUP_SHARES[2]) ** 2:
            flows = self.limit_flows(flows, pressure)
        segment_flows = (sum(flows), flows[1] + flows[2], flows[2])
        self.total_flow = segment_flows[0]

        temperature, local_pressure, unmet_heat = supply, pressure, 0.0
        return_enthalpies = []
        for group in range(3):
            exchange = segment_flows[group] * SUPPLY_CELL_COUNT / self.segment_masses[group]
            temperature = advance_pipe(self.supply_cells[group], temperature, exchange, self.losses[group], ground)
            local_pressure = max(0.0, local_pressure - self.resistances[group] * segment_flows[group] ** 2)
            self.group_pressures[group] = local_pressure
            flow_share = flows[group] / requested_flows[group]
            heat = GROUP_SHARES[group] * (space_requests[group] + hot_water)
            heat *= self.solve_delivered_share(group, space_requests[group], hot_water, flow_share)
            return_enthalpies.append(flows[group] * temperature - heat * self.design_difference)
            # Buildings recover most of a deficit later. The rest is lost as lower room temperature.
            shortfall = space + hot_water - heat / GROUP_SHARES[group]
            self.heat_deficits[group] = max(0.0, 0.997 * self.heat_deficits[group] + shortfall * is_running)
            unmet_heat += max(0.0, shortfall) * GROUP_SHARES[group] * is_running
        enthalpy = return_temperature = 0.0
        for group in (2, 1, 0):
            inlet = (enthalpy + return_enthalpies[group]) / max(1e-12, segment_flows[group])
            exchange = segment_flows[group] * RETURN_CELL_COUNT / self.segment_masses[group]
            return_temperature = advance_pipe(self.return_cells[group], inlet, exchange, self.losses[group], ground)
            enthalpy = segment_flows[group] * return_temperature

        mass_flow = self.total_flow * plant.design_flow
        heat_load = max(0.0, mass_flow * WATER_HEAT_CAPACITY * (supply - return_temperature))
        efficiency = compute_efficiency(plant.source, supply, return_temperature, scenario.outdoor[index])
        fuel = heat_load / (efficiency * self.efficiency_factor * scenario.fuel_quality[index]) * STEP_SECONDS / 3600
        pump_head = pressure + 0.5 + 1.5 * self.total_flow**2
        pump_energy = mass_flow * pump_head * 1e-4 / (0.45 + 0.3 * min(1.0, self.total_flow)) * STEP_SECONDS / 3600
        self.state = State(
            heat_load,
            supply,
            return_temperature,
            mass_flow * 3.65,
            local_pressure,
            temperature,
            self.state.fuel_meter + fuel,
            self.state.pump_meter + pump_energy,
        )
        is_violation = is_running and (local_pressure < MIN_REMOTE_PRESSURE or temperature < MIN_REMOTE_TEMPERATURE)
        cost = plant.fuel_price * fuel + plant.electricity_price * pump_energy
        return Outcome(cost, is_violation, unmet_heat, space + hot_water)
