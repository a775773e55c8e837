"""Draws unlike plants: their equipment, weather, demand and their own controllers' setpoints."""

from collections.abc import Callable
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

STEP_SECONDS = 300
STEPS_PER_HOUR = 12
STEPS_PER_DAY = 288
WATER_HEAT_CAPACITY = 4.19e-3  # MJ/(kg K)
INDOOR_TEMPERATURE = 20.0
HEATING_THRESHOLD = 16.0
HOT_WATER_SHARE = 0.11  # of design_power, on average
RADIATOR_EXPONENT = 2 / 1.3

# Time zone, annual mean, seasonal amplitude and design outdoor temperature.
CLIMATES = [
    ("Europe/Copenhagen", 8.8, 8.0, -12.0),
    ("Europe/Berlin", 9.8, 9.5, -14.0),
    ("Europe/Helsinki", 5.0, 11.5, -24.0),
    ("Europe/Warsaw", 8.3, 10.5, -18.0),
]
SOURCES = ["condensing_gas", "wood_chips", "gas", "condensing_gas", "wood_chips", "heat_pump"]
OPERATORS = ["manual", "script", "manual", "tuned", "manual", "seasonal"]
EXPORT_STYLES = ["ignition", "wincc_long", "pi", "nordic", "wincc_trend", "spreadsheet"]


@dataclass(frozen=True)
class Plant:
    name: str
    seed: int
    source: str
    operator: str
    export_style: str
    climate: tuple[str, float, float, float]
    start_time: datetime
    log_days: int
    design_power: float  # MW
    design_supply: float
    design_return: float
    supply_floor: float
    supply_margin: float  # K that the plant's curve adds to the design curve
    pressure_margin: float  # bar
    network_pressure_drop: float  # bar at design flow
    transport_hours: float  # to the farthest customer at design flow
    loss_share: float  # of annual heat output
    bypass_share: float  # of design flow, at 1 bar
    fuel_price: float
    electricity_price: float
    ramp_per_hour: float
    has_pressure_setpoint: bool  # otherwise a local loop holds the remote pressure
    has_remote_sensors: bool
    has_pump_meter: bool

    @property
    def time_zone(self) -> str:
        return self.climate[0]

    @property
    def design_flow(self) -> float:
        """Mass flow in kg/s."""
        return self.design_power / (WATER_HEAT_CAPACITY * (self.design_supply - self.design_return))

    @property
    def supply_limits(self) -> tuple[float, float]:
        return self.supply_floor - (4 if self.has_remote_sensors else 0), self.design_supply + 8

    @property
    def pressure_limits(self) -> tuple[float, float]:
        return 1.2, round(1.3 * self.network_pressure_drop + 2, 1)


@dataclass(frozen=True)
class Scenario:
    """Every input that no setpoint influences, per step, so that two controllers can be compared pairwise."""

    outdoor: list[float]
    ground: list[float]
    space_demand: list[float]  # as a fraction of design_power
    hot_water_demand: list[float]
    fuel_quality: list[float]
    supply_error: list[float]
    is_running: list[bool]
    own_supply: list[float]
    own_pressure: list[float]


def draw_fleet(seed: int, plant_count: int) -> list[Plant]:
    """All logs end on one date, which `seed` moves through the seasons."""
    random = np.random.default_rng(seed)
    end_time = datetime(2025, 1, 10, tzinfo=UTC) + timedelta(days=(seed % 100) * 278 % 365)
    sources, operators = (random.permutation(np.resize(values, plant_count)) for values in (SOURCES, OPERATORS))
    equipment = random.permutation(plant_count) % 6
    plants = []
    for index in range(plant_count):
        source, operator = str(sources[index]), str(operators[index])
        design_supply = round(random.uniform(78, 86) if source == "heat_pump" else random.uniform(85, 118))
        log_days = int(random.integers(150, 420))
        base_price = {"wood_chips": 27, "heat_pump": 95}.get(source, 48)
        loss_share, bypass_share = random.uniform(0.08, 0.2), random.uniform(0.035, 0.06)
        plants.append(
            Plant(
                name=f"plant-{index:02}",
                seed=int(random.integers(2**31)),
                source=source,
                operator=operator,
                export_style=EXPORT_STYLES[index % len(EXPORT_STYLES)],
                climate=CLIMATES[random.integers(len(CLIMATES))],
                start_time=end_time - timedelta(days=log_days),
                log_days=log_days,
                design_power=round(float(np.exp(random.uniform(np.log(3), np.log(250)))), 1),
                design_supply=design_supply,
                design_return=0.25 * design_supply + random.uniform(22, 30),
                # Water cools more in a sparse network with little bypass flow.
                supply_floor=round(random.uniform(65, 68) + 2.2 * loss_share / bypass_share),
                supply_margin=random.uniform(0, 1.5) if operator == "tuned" else random.uniform(3, 10),
                pressure_margin=random.uniform(0.1, 0.3) if operator == "tuned" else random.uniform(0.4, 1.5),
                network_pressure_drop=random.uniform(3, 7),
                transport_hours=random.uniform(0.8, 2.8),
                loss_share=loss_share,
                bypass_share=bypass_share,
                fuel_price=round(base_price * random.uniform(0.85, 1.2)),
                electricity_price=round(random.uniform(90, 160)),
                ramp_per_hour=float(random.choice([6, 9, 12, 15])),
                has_pressure_setpoint=bool(equipment[index] != 0),
                has_remote_sensors=bool(equipment[index] != 1),
                has_pump_meter=bool(equipment[index] != 2),
            )
        )
    return plants


def filter_low_pass(values: Array, time_constant_hours: float) -> Array:
    weight = 1 - np.exp(-1 / (time_constant_hours * STEPS_PER_HOUR)).item()
    state = float(values[0])
    return np.array([state := state + weight * (value - state) for value in values.tolist()])


def draw_correlated_noise(random: np.random.Generator, step_count: int, time_constant_hours: float) -> Array:
    white_noise = random.normal(size=step_count)
    white_noise[0] = 0
    noise = filter_low_pass(white_noise, time_constant_hours)
    return noise / float(noise.std())


def draw_manual_offsets(random: np.random.Generator, step_count: int, mean_days: float, choices: list[float]) -> Array:
    offsets = np.zeros(step_count)
    day = 0
    while (start := day * STEPS_PER_DAY + int(random.uniform(5, 16) * STEPS_PER_HOUR)) < step_count:
        offsets[start:] = random.choice(choices)
        day += int(random.geometric(1 / mean_days))
    return offsets


def compute_heating_fraction(plant: Plant, temperature: Array) -> Array:
    return np.clip((HEATING_THRESHOLD - temperature) / (HEATING_THRESHOLD - plant.climate[3]), 0, 1.05)


def draw_own_setpoints(
    plant: Plant, random: np.random.Generator, outdoor: Array, seasonal: Array, wind: Array
) -> tuple[Array, Array]:
    step_count = len(outdoor)
    fraction = compute_heating_fraction(plant, filter_low_pass(outdoor, 2))
    curve = 58 + (plant.design_supply - 58) * fraction
    supply = np.maximum(curve, plant.supply_floor) + plant.supply_margin
    # The pressure curve covers the daily peak flow at the design supply curve.
    temperature_difference = supply - plant.supply_margin - (33 + (plant.design_return - 33) * fraction)
    peak_flow = (0.30 + 0.92 * fraction) * (plant.design_supply - plant.design_return) / temperature_difference
    pressure = 0.7 + plant.pressure_margin + plant.network_pressure_drop * peak_flow**2
    if plant.operator == "seasonal":
        winter_supply = 58 + 0.7 * (plant.design_supply - 58)
        level = np.where(seasonal < plant.climate[1] + 2, max(winter_supply, plant.supply_floor), plant.supply_floor)
        supply = np.maximum(np.round(level + plant.supply_margin), curve + 2)
    if plant.operator in ("manual", "tuned"):
        choices = [-3.0, -2, -1, 0, 1, 2, 3, 4] if plant.operator == "manual" else [-1.0, 0, 1, 2]
        supply += draw_manual_offsets(random, step_count, 2.5, choices)
        pressure += draw_manual_offsets(random, step_count, 7, [-0.2, 0, 0.2, 0.4])
        # Operators react to wind, which no export contains.
        supply += 3 * np.repeat(wind[::96] > 7.5, 96)[:step_count]
    if plant.operator != "seasonal" and random.random() < 0.5:
        hour = np.arange(step_count) % STEPS_PER_DAY / STEPS_PER_HOUR
        supply -= min(3, plant.supply_margin) * ((hour >= 21) | (hour < 2))
    return np.clip(supply, *plant.supply_limits).round(1), np.clip(pressure, *plant.pressure_limits).round(2)


def draw_scenario(plant: Plant, trial_days: int, adjust_outdoor: Callable[[Array], Array] = np.asarray) -> Scenario:
    random = np.random.default_rng(plant.seed)
    step_count = (plant.log_days + trial_days) * STEPS_PER_DAY
    elapsed_days = np.arange(step_count) / STEPS_PER_DAY
    day_of_year = (plant.start_time.timetuple().tm_yday + elapsed_days) % 365
    hour = (elapsed_days * 24 + 1) % 24
    is_weekend = (plant.start_time.weekday() + elapsed_days) % 7 >= 5

    def draw_noise(time_constant_hours: float) -> Array:
        return draw_correlated_noise(random, step_count, time_constant_hours)

    _, annual_mean, amplitude, _ = plant.climate
    winter = np.cos(2 * np.pi * (day_of_year - 20) / 365)
    seasonal = annual_mean - amplitude * winter
    clearness = 1 / (1 + np.exp(-1.5 * draw_noise(20)))
    outdoor = seasonal + (3.3 + 0.9 * winter) * filter_low_pass(draw_noise(80), 3)
    outdoor += (2.8 - 1.4 * winter) * (0.5 + clearness) * np.cos(2 * np.pi * (hour - 15) / 24)
    outdoor = adjust_outdoor(outdoor)
    wind = 4 * np.exp(0.45 * filter_low_pass(draw_noise(18), 1))
    sun = clearness * np.maximum(0, np.cos(2 * np.pi * (hour - 12) / 24) - 0.4 * winter)
    wind_chill = 0.02 * (wind - 4) * np.maximum(0, INDOOR_TEMPERATURE - outdoor)
    apparent = outdoor + 3 * sun - wind_chill
    morning = np.exp(-(((hour - 7 - 1.5 * is_weekend) / 1.6) ** 2))
    evening = np.exp(-(((hour - 19) / 2.2) ** 2))
    night = np.exp(-(((hour - 2.5) / 2) ** 2))
    space = (1 - HOT_WATER_SHARE) * compute_heating_fraction(
        plant, 0.4 * apparent + 0.6 * filter_low_pass(apparent, 14)
    )
    space *= (1 + 0.13 * morning + 0.04 * evening - 0.1 * night - 0.03 * is_weekend) * (1 + 0.03 * draw_noise(5))
    hot_water = HOT_WATER_SHARE * (0.85 + 0.7 * morning + 0.5 * evening - 0.4 * night) * (1 + 0.12 * winter)
    hot_water *= np.exp(0.1 * draw_noise(0.5))
    shutdown_day = random.uniform(170, 230)
    own_supply, own_pressure = draw_own_setpoints(plant, random, outdoor, seasonal, wind)
    return Scenario(
        outdoor=outdoor.tolist(),
        ground=(annual_mean - 0.45 * amplitude * np.cos(2 * np.pi * (day_of_year - 55) / 365)).tolist(),
        space_demand=space.tolist(),
        hot_water_demand=hot_water.tolist(),
        fuel_quality=(1 + (0.02 if plant.source == "wood_chips" else 0.004) * draw_noise(60)).tolist(),
        supply_error=((0.7 if plant.source == "wood_chips" else 0.3) * draw_noise(0.4)).tolist(),
        is_running=((day_of_year < shutdown_day) | (day_of_year > shutdown_day + 0.6)).tolist(),
        own_supply=own_supply.tolist(),
        own_pressure=own_pressure.tolist(),
    )
