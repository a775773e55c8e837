"""Plants: weather, demand, operators, heat sources, and transport delay around a pandapipes table."""

import json
from collections.abc import Callable
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
from numba import njit
from scipy.signal import lfilter

from .network import (
    DENSITY,
    HEAT_CAPACITY,
    HEAT_LOSS,
    KELVIN_OFFSET,
    LOAD_AXIS,
    OUTPUT_COUNT,
    PRESSURE_DROP,
    PRESSURE_SURPLUS_AXIS,
    REMOTE_TEMPERATURE,
    REQUIRED_PRESSURE,
    RETURN_TEMPERATURE,
    TEMPERATURE_AXIS,
    UNMET_FRACTION,
    FloatArray,
    Network,
    sample_network,
)

STEP_SECONDS = 300
STEPS_PER_HOUR = 12
STEPS_PER_DAY = 288
TIME_ZONE = "Europe/Copenhagen"
LOG_END = pd.Timestamp("2026-10-01", tz="UTC")
MINIMUM_REMOTE_TEMPERATURE = 60.0
MINIMUM_REMOTE_PRESSURE = 0.5
# Setpoint arrays hold (supply temperature in degC, pump pressure in bar).
SETPOINT_MINIMA = np.array([65.0, 0.8])
SETPOINT_MAXIMA = np.array([125.0, 10.0])
RAMPS_PER_HOUR = np.array([12.0, 3.0])
OUTDOOR_KNOTS = np.array([-25.0, -12, -5, 0, 5, 10, 15, 22])

SOURCES = ("gas", "condensing_gas", "wood_chips", "heat_pump")
FUEL_PRICES = (48.0, 48.0, 27.0, 105.0)
ELECTRICITY_PRICE = 120.0
COLUMNS = (
    "outdoor_temperature",
    "heat_load",
    "supply_temperature",
    "return_temperature",
    "flow",
    "remote_pressure",
    "remote_temperature",
    "fuel_meter",
    "pump_meter",
    "supply_setpoint",
    "pressure_setpoint",
)
REMOTE_PRESSURE_INDEX, REMOTE_TEMPERATURE_INDEX, FUEL_METER_INDEX, PUMP_METER_INDEX = 5, 6, 7, 8
SETPOINT_SLICE = slice(9, 11)
# A simulated row holds COLUMNS and then these values, which no log contains.
COST_INDEX, DEMAND_INDEX, UNMET_HEAT_INDEX, HEAT_LOSS_INDEX, ROW_LENGTH = 11, 12, 13, 14, 15
PIPE_CELL_COUNT = 400


@dataclass(frozen=True)
class Plant:
    site_id: str
    seed: int
    network: Network
    source: str
    mean_outdoor_temperature: float
    seasonal_amplitude: float
    hot_water_fraction: float
    is_stale: bool
    temperature_margin: float
    pressure_margin: float
    has_remote_sensors: bool
    log_day_count: int

    def get_fuel_price(self) -> float:
        return FUEL_PRICES[SOURCES.index(self.source)]

    def compute_load(self, outdoor_temperatures: FloatArray) -> FloatArray:
        """Return the daily mean demand as a fraction of the design power."""
        design_temperature = self.mean_outdoor_temperature - self.seasonal_amplitude - 12
        heating = 1.5 * np.logaddexp(0, (16 - outdoor_temperatures) / 1.5) / (16 - design_temperature)
        return np.asarray(self.hot_water_fraction + (0.88 - self.hot_water_fraction) * heating)


@dataclass(frozen=True)
class Conditions:
    """Exogenous inputs, which are equal for all controllers that are compared."""

    timestamps: pd.DatetimeIndex
    outdoor_temperatures: FloatArray
    damped_temperatures: FloatArray
    loads: FloatArray
    efficiency_factors: FloatArray
    manual_offsets: FloatArray
    sensor_noise: FloatArray


def sample_plant(seed: int, index: int) -> Plant:
    """Sample plant `index`; every fourth one has a stale heating curve that is 10 to 16 K too hot."""
    generator = np.random.default_rng([seed, index])
    source = SOURCES[(index + index // 4) % 4]
    is_stale = index % 4 == 0
    return Plant(
        site_id=f"plant-{index:02d}",
        seed=int(generator.integers(2**31)),
        network=sample_network(generator, source == "heat_pump"),
        source=source,
        mean_outdoor_temperature=generator.uniform(4, 10),
        seasonal_amplitude=generator.uniform(8, 12),
        hot_water_fraction=generator.uniform(0.1, 0.16),
        is_stale=is_stale,
        temperature_margin=generator.uniform(10, 16) if is_stale else generator.uniform(1.5, 6),
        pressure_margin=generator.uniform(0.8, 1.6) if is_stale else generator.uniform(0.3, 1.0),
        has_remote_sensors=index % 12 not in (7, 8),
        log_day_count=int(generator.integers(365, 731)),
    )


def save_plant(directory: Path, plant: Plant, table: FloatArray) -> None:
    (directory / "simulator").mkdir(parents=True, exist_ok=True)
    (directory / "simulator" / f"{plant.site_id}.json").write_text(json.dumps(asdict(plant), indent=2))
    np.save(directory / "simulator" / f"{plant.site_id}.npy", table)


def load_plant(directory: Path, site_id: str) -> tuple[Plant, FloatArray]:
    fields = json.loads((directory / "simulator" / f"{site_id}.json").read_text())
    fields["network"] = Network(**fields["network"])
    return Plant(**fields), np.load(directory / "simulator" / f"{site_id}.npy")


def apply_low_pass(values: FloatArray, time_constant_hours: float) -> FloatArray:
    weight = 1 / (time_constant_hours * STEPS_PER_HOUR)
    return np.asarray(values[0] + lfilter([weight], [1, weight - 1], values - values[0]))


def sample_red_noise(generator: np.random.Generator, step_count: int, time_constant_hours: float) -> FloatArray:
    """Sample a stationary AR(1) process with unit variance."""
    correlation = np.exp(-1 / (time_constant_hours * STEPS_PER_HOUR))
    innovations = generator.normal(size=step_count)
    innovations[1:] *= np.sqrt(1 - correlation**2)
    return np.asarray(lfilter([1], [1, -correlation], innovations))


def sample_manual_steps(generator: np.random.Generator, step_count: int, changes_per_week: float) -> FloatArray:
    """Sample a piecewise constant standard normal signal."""
    segment_indices = np.cumsum(generator.random(step_count) < changes_per_week / (7 * STEPS_PER_DAY))
    return np.asarray(generator.normal(size=segment_indices[-1] + 1)[segment_indices])


def sample_conditions(
    plant: Plant,
    start: pd.Timestamp,
    day_count: int,
    stream: int = 0,
    adjust_outdoor: Callable[[FloatArray], FloatArray] = np.asarray,
) -> Conditions:
    """Sample weather, demand and manual steps; each (`start`, `stream`) gives an independent sample."""
    generator = np.random.default_rng([plant.seed, int(start.timestamp()), stream])
    step_count = day_count * STEPS_PER_DAY
    timestamps = pd.date_range(start, periods=step_count, freq=f"{STEP_SECONDS}s")
    local = timestamps.tz_convert(TIME_ZONE)
    hours = np.asarray(local.hour + local.minute / 60)
    season = -np.cos(2 * np.pi * (np.asarray(local.dayofyear) + hours / 24 - 22) / 365.25)
    daylight = np.cos(2 * np.pi * (hours - 14) / 24)
    outdoor = plant.mean_outdoor_temperature + plant.seasonal_amplitude * season + (2.8 + 1.4 * season) * daylight
    outdoor += (3.3 - 0.8 * season) * apply_low_pass(sample_red_noise(generator, step_count, 80), 3)
    outdoor = adjust_outdoor(outdoor)
    # Wind, sun and fuel quality are not logged.
    wind = sample_red_noise(generator, step_count, 18)
    sun = np.maximum(daylight, 0) * np.clip(1 + sample_red_noise(generator, step_count, 20), 0, 2)
    profile = 0.95 + 0.16 * np.exp(-(((hours - 7) / 1.8) ** 2)) + 0.1 * np.exp(-(((hours - 18.5) / 2.5) ** 2))
    loads = plant.compute_load(apply_low_pass(outdoor - 1.2 * sun - 0.8 * wind, 6)) * profile
    loads *= 1 - 0.03 * np.asarray(local.dayofweek >= 5) + 0.025 * sample_red_noise(generator, step_count, 1)
    temperature_offsets = np.round(2.2 * sample_manual_steps(generator, step_count, 3))
    pressure_offsets = np.round(0.2 * sample_manual_steps(generator, step_count, 2), 1)
    return Conditions(
        timestamps=timestamps,
        outdoor_temperatures=outdoor,
        damped_temperatures=apply_low_pass(outdoor, 3),
        loads=loads,
        efficiency_factors=1
        + (0.02 if plant.source == "wood_chips" else 0.004) * sample_red_noise(generator, step_count, 72),
        manual_offsets=np.maximum(
            np.column_stack([temperature_offsets, pressure_offsets]),
            [-np.ceil(plant.temperature_margin), -round(plant.pressure_margin, 1)],
        ),
        sensor_noise=generator.normal(size=(step_count, len(COLUMNS))),
    )


@njit(cache=True)
def locate_on_axis(axis: FloatArray, value: float) -> tuple[int, float]:
    """Return the index of the interval that contains `value`, and the clamped weight of its upper end."""
    index = min(max(int(np.searchsorted(axis, value)) - 1, 0), len(axis) - 2)
    return index, min(max((value - axis[index]) / (axis[index + 1] - axis[index]), 0.0), 1.0)


@njit(cache=True)
def interpolate_table(table: FloatArray, load: float, temperature: float, pressure: float) -> FloatArray:
    """Return the steady-state outputs at (`load`, supply `temperature`, pump `pressure`)."""
    load_index, load_weight = locate_on_axis(LOAD_AXIS, load)
    temperature_index, temperature_weight = locate_on_axis(TEMPERATURE_AXIS, temperature)
    outputs = np.zeros((len(PRESSURE_SURPLUS_AXIS), OUTPUT_COUNT))
    for load_corner in range(2):
        for temperature_corner in range(2):
            weight = abs(1 - load_corner - load_weight) * abs(1 - temperature_corner - temperature_weight)
            outputs += weight * table[load_index + load_corner, temperature_index + temperature_corner]
    index, weight = locate_on_axis(PRESSURE_SURPLUS_AXIS, pressure - outputs[-1, REQUIRED_PRESSURE])
    result: FloatArray = (1 - weight) * outputs[index] + weight * outputs[index + 1]
    return result


@njit(cache=True)
def compute_efficiency(
    source_index: int, supply_temperature: float, return_temperature: float, outdoor: float
) -> float:
    """Return heat output per unit of fuel for `SOURCES[source_index]`."""
    if source_index == 0:
        return 0.93 - 0.0004 * ((supply_temperature + return_temperature) / 2 - 60)
    if source_index == 1:
        return float(0.95 + 0.11 / (1 + np.exp((return_temperature - 45) / 6)))
    if source_index == 2:
        return float(0.87 + 0.22 / (1 + np.exp((return_temperature - 50) / 8)))
    sink_temperature = 0.7 * supply_temperature + 0.3 * return_temperature
    return 0.5 * (sink_temperature + KELVIN_OFFSET) / (sink_temperature - 6 - 0.3 * outdoor)


@njit(cache=True)
def simulate_steps(
    table: FloatArray,
    parameters: FloatArray,
    delay_cells: FloatArray,
    load_shares: FloatArray,
    state: FloatArray,
    pipe: FloatArray,
    inputs: FloatArray,
    targets: FloatArray,
) -> FloatArray:
    """Advance `state` and the plug-flow ring buffer `pipe`; return the row at the end of each step."""
    design_power, design_flow, cell_mass, source_index = parameters[:4]
    fuel_price, source_factor, pressure_factor, temperature_rise = parameters[4:]
    supply, return_temperature, remote_temperature, position, fuel_meter, pump_meter = state[:6]
    setpoints = state[6:]
    rows = np.empty((len(inputs), ROW_LENGTH))
    for step in range(len(inputs)):
        outdoor, load, efficiency_factor = inputs[step]
        for index in range(2):
            target = min(max(targets[step, index], SETPOINT_MINIMA[index]), SETPOINT_MAXIMA[index])
            ramp = RAMPS_PER_HOUR[index] / STEPS_PER_HOUR
            setpoints[index] += min(max(target - setpoints[index], -ramp), ramp)
        supply += 0.5 * (setpoints[0] - supply)
        pressure = setpoints[1] + (pressure_factor - 1) * (setpoints[1] - MINIMUM_REMOTE_PRESSURE)
        delayed_supply = 0.0
        for index in range(len(delay_cells)):
            delayed_supply += load_shares[index] * pipe[int(position - delay_cells[index]) % len(pipe)]
        # Hotter secondary circuits shift all temperatures, and the loss grows with their excess over the ground's.
        outputs = interpolate_table(table, load, delayed_supply - temperature_rise, pressure)
        excess_temperature = delayed_supply - temperature_rise + outputs[RETURN_TEMPERATURE] - 2 * 8
        outputs[HEAT_LOSS] *= 1 + 2 * temperature_rise / excess_temperature
        outputs[RETURN_TEMPERATURE] += temperature_rise
        outputs[REMOTE_TEMPERATURE] += temperature_rise
        extracted_heat = design_power * 1e6 * (load * (1 - outputs[UNMET_FRACTION]) + outputs[HEAT_LOSS])
        flow = extracted_heat / (HEAT_CAPACITY * (delayed_supply - outputs[RETURN_TEMPERATURE]))
        remote_supply = pipe[int(position - PIPE_CELL_COUNT) % len(pipe)]
        remote_target = 8 + (outputs[REMOTE_TEMPERATURE] - 8) * (remote_supply - 8) / (delayed_supply - 8)
        moved_cells = flow * STEP_SECONDS / cell_mass
        remote_temperature += min(1.0, 3 * moved_cells / PIPE_CELL_COUNT) * (remote_target - remote_temperature)
        return_weight = min(1.0, 1.5 * moved_cells / PIPE_CELL_COUNT)
        return_temperature += return_weight * (outputs[RETURN_TEMPERATURE] - return_temperature)
        for cell in range(int(position) + 1, int(position + moved_cells) + 1):
            pipe[cell % len(pipe)] = supply
        position += moved_cells
        heat = max(flow * HEAT_CAPACITY * (supply - return_temperature) / 1e6, 0.0)
        efficiency = efficiency_factor * compute_efficiency(int(source_index), supply, return_temperature, outdoor)
        fuel = heat / (efficiency * source_factor) / STEPS_PER_HOUR
        pump_head = pressure + 0.3 + (flow / design_flow) ** 2
        pump_energy = pump_head * 0.1 * flow / DENSITY / 0.7 / STEPS_PER_HOUR
        fuel_meter += fuel
        pump_meter += pump_energy
        remote_pressure = max(pressure - outputs[PRESSURE_DROP], 0.02)
        rows[step, :5] = (outdoor, heat, supply, return_temperature, flow / DENSITY * 3600)
        rows[step, 5:11] = (remote_pressure, remote_temperature, fuel_meter, pump_meter, setpoints[0], setpoints[1])
        rows[step, COST_INDEX] = fuel * fuel_price + pump_energy * ELECTRICITY_PRICE
        rows[step, DEMAND_INDEX] = load * design_power / STEPS_PER_HOUR
        rows[step, UNMET_HEAT_INDEX] = rows[step, DEMAND_INDEX] * outputs[UNMET_FRACTION]
        rows[step, HEAT_LOSS_INDEX] = design_power * outputs[HEAT_LOSS]
    state[:6] = (supply, return_temperature, remote_temperature, position, fuel_meter, pump_meter)
    return rows


class Simulator:
    """One plant under fixed `conditions`. The plant applies its own setpoint limits and ramps."""

    def __init__(self, plant: Plant, table: FloatArray, conditions: Conditions, setpoints: FloatArray) -> None:
        delay_masses = plant.network.compute_delay_masses()
        cell_mass = delay_masses.max() / PIPE_CELL_COUNT
        self.table = table
        self.parameters = np.array(
            [
                plant.network.design_power_mw,
                plant.network.get_design_flow(),
                cell_mass,
                SOURCES.index(plant.source),
                *np.zeros(4),
            ]
        )
        self.change_plant(plant.get_fuel_price())
        self.delay_cells = delay_masses / cell_mass
        self.load_shares = np.array(plant.network.load_shares)
        self.state = np.array([setpoints[0], 40, setpoints[0] - 5, PIPE_CELL_COUNT, 1e4, 1e2, *setpoints])
        self.pipe = np.full(2 * PIPE_CELL_COUNT, setpoints[0])
        self.inputs = np.column_stack(
            [conditions.outdoor_temperatures, conditions.loads, conditions.efficiency_factors]
        )
        self.step_index = 0

    def change_plant(
        self, fuel_price: float, source_factor: float = 1, pressure_factor: float = 1, temperature_rise: float = 0
    ) -> None:
        """The factors scale the source's efficiency and the pump's head. Customers need `temperature_rise` K more."""
        self.parameters[4:] = fuel_price, source_factor, pressure_factor, temperature_rise

    def apply_setpoints(self, targets: FloatArray) -> FloatArray:
        """Run one step per row of `targets`, and return the row at the end of each step."""
        inputs = self.inputs[self.step_index : self.step_index + len(targets)]
        self.step_index += len(targets)
        return simulate_steps(
            self.table, self.parameters, self.delay_cells, self.load_shares, self.state, self.pipe, inputs, targets
        )


def simulate_schedule(plant: Plant, table: FloatArray, conditions: Conditions, targets: FloatArray) -> FloatArray:
    return Simulator(plant, table, conditions, targets[0]).apply_setpoints(targets)


def measure_rows(rows: FloatArray, noise: FloatArray) -> FloatArray:
    """Return the `COLUMNS` of `rows` with sensor noise; `noise` is standard normal."""
    absolute = np.array([0.1, 0, 0.12, 0.1, 0, 0.015, 0.12, 0, 0, 0, 0])
    relative = np.array([0, 0.008, 0, 0, 0.006, 0, 0, 0, 0, 0, 0])
    return np.asarray(rows[..., : len(COLUMNS)] * (1 + relative * noise) + absolute * noise)


def design_curves(plant: Plant, table: FloatArray) -> FloatArray:
    """Return the setpoints at `OUTDOOR_KNOTS` that meet both constraints on a typical day with no margin."""
    design_temperature = plant.network.design_supply_temperature
    design_drop = interpolate_table(table, 1.0, design_temperature, 1e3)[PRESSURE_DROP]
    curves = []
    for load in plant.compute_load(OUTDOOR_KNOTS):
        for temperature in np.arange(SETPOINT_MINIMA[0], SETPOINT_MAXIMA[0], 0.25):
            drop = interpolate_table(table, 1.15 * load + 0.03, temperature, 1e3)[PRESSURE_DROP]
            remote_temperature = interpolate_table(table, 0.85 * load, temperature, 1e3)[REMOTE_TEMPERATURE]
            if drop <= design_drop * min(1, 0.25 + load) and remote_temperature >= MINIMUM_REMOTE_TEMPERATURE:
                break
        curves.append([temperature, drop + MINIMUM_REMOTE_PRESSURE])
    result: FloatArray = np.array(curves)
    # A heating curve never rises with the outdoor temperature.
    result[:, 0] = np.maximum.accumulate(result[::-1, 0])[::-1]
    for index, load in enumerate(plant.compute_load(OUTDOOR_KNOTS)):
        drop = interpolate_table(table, 1.15 * load + 0.03, result[index, 0], 1e3)[PRESSURE_DROP]
        result[index, 1] = drop + MINIMUM_REMOTE_PRESSURE
    return result


def evaluate_curves(curves: FloatArray, conditions: Conditions) -> FloatArray:
    return np.column_stack([np.interp(conditions.damped_temperatures, OUTDOOR_KNOTS, curve) for curve in curves.T])


def compute_operator_setpoints(plant: Plant, table: FloatArray, conditions: Conditions) -> FloatArray:
    """Return the plant's heating and pressure curves plus the operator's manual steps."""
    curves = design_curves(plant, table) + [plant.temperature_margin, plant.pressure_margin]
    return evaluate_curves(curves, conditions) + conditions.manual_offsets


def is_violation(remote_pressure: Any, remote_temperature: Any) -> Any:
    """Return whether the worst-placed customer lacks pressure or temperature, for floats or arrays."""
    return (remote_pressure < MINIMUM_REMOTE_PRESSURE) | (remote_temperature < MINIMUM_REMOTE_TEMPERATURE)


def find_violations(rows: FloatArray) -> FloatArray:
    return np.asarray(is_violation(rows[:, REMOTE_PRESSURE_INDEX], rows[:, REMOTE_TEMPERATURE_INDEX]), dtype=np.float64)
