"""Steady-state district heating networks, solved by pandapipes and tabulated.

pandapipes computes pipe friction, heat loss and mixing. The substations (an
effectiveness-NTU heat exchanger behind a saturating valve) are modelled here.
"""

from dataclasses import dataclass
from importlib import import_module
from typing import Any

import numpy as np
from numpy.typing import NDArray

FloatArray = NDArray[np.float64]

HEAT_CAPACITY = 4190.0  # J/(kg K)
DENSITY = 980.0  # kg/m3
KELVIN_OFFSET = 273.15
RETURN_PRESSURE_BAR = 30.0
VALVE_DESIGN_DROP_BAR = 0.35
ITERATION_COUNT = 18

LOAD_AXIS = np.array([0.03, 0.07, 0.12, 0.2, 0.3, 0.4, 0.5, 0.6, 0.7, 0.8, 0.95, 1.2])
TEMPERATURE_AXIS = np.array([55.0, 61, 65, 69, 73, 77, 82, 88, 95, 104, 116, 135])
# Pump pressure minus the pressure at which the first valve saturates, in bar.
PRESSURE_SURPLUS_AXIS = np.array([-6.0, -2.0, -0.6, -0.15, 0.0])
OUTPUT_COUNT = 6
HEAT_LOSS, RETURN_TEMPERATURE, REMOTE_TEMPERATURE, PRESSURE_DROP, UNMET_FRACTION, REQUIRED_PRESSURE = range(6)


@dataclass(frozen=True)
class Network:
    """A tree whose node 0 is the plant; pipe `i` ends at the substation on node `i + 1`."""

    design_power_mw: float
    design_supply_temperature: float
    radiator_supply_temperature: float
    radiator_return_temperature: float
    bypass_fraction: float
    design_loss_fraction: float
    gradient_pa_per_m: float
    parent_indices: list[int]
    lengths_km: list[float]
    load_shares: list[float]

    def get_design_flow(self) -> float:
        """Return the mass flow at design load in kg/s."""
        difference = self.design_supply_temperature - self.radiator_return_temperature - 5
        return self.design_power_mw * 1e6 / (HEAT_CAPACITY * difference)

    def get_path_matrix(self) -> FloatArray:
        """Return a matrix whose entry (substation, pipe) is 1 if the pipe supplies the substation."""
        paths = np.eye(len(self.parent_indices))
        for index, parent_index in enumerate(self.parent_indices):
            if parent_index:
                paths[index] += paths[parent_index - 1]
        return paths

    def compute_diameters(self) -> FloatArray:
        """Return the inner diameters in metres that give `gradient_pa_per_m` at design flow."""
        flows = self.get_design_flow() * (np.array(self.load_shares) @ self.get_path_matrix())
        return np.asarray((8 * 0.017 * flows**2 / (np.pi**2 * DENSITY * self.gradient_pa_per_m)) ** 0.2)

    def compute_delay_masses(self) -> FloatArray:
        """Return the mass in kg that leaves the plant before a temperature front reaches each substation."""
        paths = self.get_path_matrix()
        masses = DENSITY * np.pi / 4 * self.compute_diameters() ** 2 * np.array(self.lengths_km) * 1e3
        return np.asarray(paths @ (masses / (np.array(self.load_shares) @ paths)))


def sample_network(generator: np.random.Generator, is_low_temperature: bool) -> Network:
    """Sample a network of 2 to 150 MW with 5 to 7 aggregated substations."""
    power = float(np.exp(generator.uniform(np.log(2), np.log(150))))
    count = int(generator.integers(5, 8))
    radiator_supply = generator.uniform(55, 62) if is_low_temperature else generator.uniform(60, 78)
    return Network(
        design_power_mw=power,
        design_supply_temperature=radiator_supply + generator.uniform(22, 32),
        radiator_supply_temperature=radiator_supply,
        radiator_return_temperature=radiator_supply - generator.uniform(18, 25),
        bypass_fraction=generator.uniform(0.015, 0.04),
        design_loss_fraction=generator.uniform(0.03, 0.065),
        gradient_pa_per_m=generator.uniform(45, 85),
        parent_indices=[0] + [int(generator.integers(max(1, index - 1), index + 1)) for index in range(1, count)],
        lengths_km=(generator.uniform(0.3, 0.7, count) * power**0.2).tolist(),
        load_shares=generator.dirichlet(np.full(count, 8.0)).tolist(),
    )


def build_pandapipes_net(network: Network, supply_temperatures: FloatArray) -> Any:
    """Build one disconnected copy of `network` per supply temperature, so that one solve covers a grid."""
    pandapipes = import_module("pandapipes")
    copy_count, node_count = len(supply_temperatures), len(network.parent_indices) + 1
    net = pandapipes.create_empty_network(fluid="water")
    pandapipes.create_junctions(net, 2 * node_count * copy_count, RETURN_PRESSURE_BAR, 340.0)
    roots = np.arange(copy_count) * 2 * node_count
    parents = (roots[:, None] + np.array(network.parent_indices)).ravel()
    children = (roots[:, None] + np.arange(1, node_count)).ravel()
    diameters = network.compute_diameters()
    area = float(np.sum(np.pi * diameters * np.array(network.lengths_km) * 1e3))
    excess_temperature = network.design_supply_temperature + network.radiator_return_temperature + 5 - 2 * 8
    # The coefficient includes the loss of the service pipes behind each aggregated substation.
    coefficient = network.design_loss_fraction * network.design_power_mw * 1e6 / (area * excess_temperature)
    pandapipes.create_pipes_from_parameters(
        net,
        np.concatenate([parents, children + node_count]),
        np.concatenate([children, parents + node_count]),
        length_km=np.tile(network.lengths_km, 2 * copy_count),
        inner_diameter_mm=np.tile(diameters * 1e3, 2 * copy_count),
        k_mm=0.1,
        u_w_per_m2k=coefficient,
        text_k=KELVIN_OFFSET + 8,
    )
    pandapipes.create_heat_consumers(net, children, children + node_count, qext_w=1.0, controlled_mdot_kg_per_s=1.0)
    for root, temperature in zip(roots, supply_temperatures, strict=True):
        pandapipes.create_circ_pump_const_pressure(
            net, root + node_count, root, 2 * RETURN_PRESSURE_BAR, RETURN_PRESSURE_BAR, temperature + KELVIN_OFFSET
        )
    return net


def compute_exchanged_heat(network: Network, loads: FloatArray, inlets: FloatArray, flows: FloatArray) -> FloatArray:
    """Return each substation's heat in W for primary `flows` at the temperatures `inlets`."""
    design_heat = np.array(network.load_shares) * network.design_power_mw * 1e6
    hot_difference = network.design_supply_temperature - network.radiator_supply_temperature
    conductance = design_heat * np.log(hot_difference / 5) / (hot_difference - 5) * loads**0.5
    secondary_supply = np.maximum(52, 22 + (network.radiator_supply_temperature - 22) * loads**0.77)
    secondary_return = 24 + (network.radiator_return_temperature - 24) * loads**0.77
    secondary_rate = design_heat * loads / (secondary_supply - secondary_return)
    minimum_rate = np.minimum(flows * HEAT_CAPACITY, secondary_rate)
    ratio = np.minimum(minimum_rate / np.maximum(flows * HEAT_CAPACITY, secondary_rate), 0.9999)
    decay = np.exp(-conductance / minimum_rate * (1 - ratio))
    return np.asarray((1 - decay) / (1 - ratio * decay) * minimum_rate * np.maximum(inlets - secondary_return, 0.1))


def solve_operating_points(
    network: Network, loads: FloatArray, supply_temperatures: FloatArray, pressures: FloatArray
) -> FloatArray:
    """Iterate valve flows and pandapipes to a fixed point, and return one table row per operating point."""
    pandapipes = import_module("pandapipes")
    net = build_pandapipes_net(network, supply_temperatures)
    point_count, loads = len(loads), loads[:, None]
    shares = np.array(network.load_shares)
    design_flows = shares * network.get_design_flow()
    bypass_flows = network.bypass_fraction * design_flows
    demands = loads * shares * network.design_power_mw * 1e6
    flows = loads * design_flows
    inlets = supply_temperatures[:, None] - np.full_like(flows, 2.0)
    drops = np.zeros_like(flows)
    for _ in range(ITERATION_COUNT):
        lower, upper = np.zeros_like(flows), np.ones_like(flows) * 1.6 * design_flows
        for _ in range(24):
            middle = (lower + upper) / 2
            is_sufficient = compute_exchanged_heat(network, loads, inlets, middle) >= demands
            lower, upper = np.where(is_sufficient, lower, middle), np.where(is_sufficient, middle, upper)
        required = drops + VALVE_DESIGN_DROP_BAR * (flows / design_flows) ** 2
        flows = flows**0.6 * np.minimum(upper, flows * np.sqrt(pressures[:, None] / required)) ** 0.4
        heat = np.minimum(demands, compute_exchanged_heat(network, loads, inlets, flows))
        net.heat_consumer["controlled_mdot_kg_per_s"] = (flows + bypass_flows).ravel()
        net.heat_consumer["qext_w"] = heat.ravel()
        pandapipes.pipeflow(net, mode="sequential", iter=60, use_numba=False)
        temperatures = net.res_junction.t_k.to_numpy().reshape(point_count, 2, -1) - KELVIN_OFFSET
        junction_pressures = net.res_junction.p_bar.to_numpy().reshape(point_count, 2, -1)
        differentials = junction_pressures[:, 0] - junction_pressures[:, 1]
        inlets, drops = temperatures[:, 0, 1:], differentials[:, :1] - differentials[:, 1:]
    supplied_heat = (flows + bypass_flows).sum(axis=1) * HEAT_CAPACITY * (supply_temperatures - temperatures[:, 1, 0])
    # The table holds the heat loss instead of the flow, so that interpolation conserves energy.
    return np.column_stack(
        [
            (supplied_heat - heat.sum(axis=1)) / (network.design_power_mw * 1e6),
            temperatures[:, 1, 0],
            inlets.min(axis=1),
            drops.max(axis=1),
            1 - heat.sum(axis=1) / demands.sum(axis=1),
            (drops + VALVE_DESIGN_DROP_BAR * (flows / design_flows) ** 2).max(axis=1),
        ]
    )


def tabulate_network(network: Network) -> FloatArray:
    """Return steady states indexed by (load, supply temperature, pump pressure surplus, output)."""
    loads, temperatures = (axis.ravel() for axis in np.meshgrid(LOAD_AXIS, TEMPERATURE_AXIS, indexing="ij"))
    unsaturated = solve_operating_points(network, loads, temperatures, np.full(len(loads), 1e3))
    required = unsaturated[:, REQUIRED_PRESSURE, None]
    pressures = np.maximum(required + PRESSURE_SURPLUS_AXIS[:-1], 0.1 * required)
    count = pressures.shape[1]
    saturated = solve_operating_points(network, loads.repeat(count), temperatures.repeat(count), pressures.ravel())
    table = np.concatenate([saturated.reshape(len(loads), count, -1), unsaturated[:, None]], axis=1)
    table[:, :, REQUIRED_PRESSURE] = required
    return table.reshape(len(LOAD_AXIS), len(TEMPERATURE_AXIS), count + 1, OUTPUT_COUNT)
