"""Apartment blocks with three flats each, in a continental climate. All quantities are per square metre of floor.

Unlike the built-in buildings, these have tight thermostatic valves, floor heating, deep setbacks, tap water on the heat
meter, and caretakers who rarely touch the curve. Arrays broadcast to `[flats, buildings, episodes]`.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

STEP_HOURS = 0.25
STEPS_PER_DAY = 96
STEPS_PER_YEAR = 365 * STEPS_PER_DAY
DESIGN_OUTDOOR_TEMPERATURE = -20.0
MIN_SETPOINT = 20.0
# The factors on the heat loss and on the sunlight of the north, the middle and the south flat.
EXPOSURES = np.array([1.12, 0.88, 1.0])[:, None, None]
SUN_FACTORS = np.array([0.3, 0.9, 1.8])[:, None, None]


def generate_process(generator: np.random.Generator, count: int, time_constant_hours: float) -> Array:
    """Returns a smooth process with unit variance."""
    times = np.arange(0, 8 * time_constant_hours, STEP_HOURS) / time_constant_hours
    kernel = times * np.exp(-2 * times)
    return np.convolve(generator.normal(size=count + len(kernel) - 1), kernel / np.linalg.norm(kernel), "valid")


class Weather:
    """Four years from 1 January, and one more month."""

    def __init__(self, generator: np.random.Generator) -> None:
        count = 4 * STEPS_PER_YEAR + 31 * STEPS_PER_DAY
        steps = np.arange(count)
        winter = np.cos(2 * np.pi * (steps / STEPS_PER_YEAR - 0.05))
        self.hour = steps % STEPS_PER_DAY * STEP_HOURS
        clearness = np.clip(0.55 + 0.3 * generate_process(generator, count, 14), 0.1, 1)
        elevation = 0.55 * np.cos(2 * np.pi * (self.hour / 24 - 0.5)) - 0.33 * winter
        self.irradiance = 900 * clearness * np.maximum(elevation, 0)
        swing = (1 + 4 * clearness) * (1 - 0.4 * winter) * np.cos(2 * np.pi * (self.hour - 15) / 24)
        self.outdoor = 6 - 11.5 * winter + (3.8 + 1.4 * winter) * generate_process(generator, count, 70) + swing
        self.averages = {size: np.convolve(self.outdoor, np.ones(size) / size)[:count] for size in (48, 192)}
        self.wind = np.exp(0.5 * generate_process(generator, count, 10))
        peak = np.isin(self.hour // 1, [7, 8, 9, 17, 18, 19])
        price = (62 - 1.1 * self.outdoor) * np.exp(0.2 * generate_process(generator, count, 20)) * (1 + 0.35 * peak)
        self.price = price[steps - steps % 4]


class Fleet:
    """The parameters of `count` buildings, as columns."""

    def __init__(self, generator: np.random.Generator, count: int) -> None:
        def sample_range(low: float, high: float) -> Array:
            return generator.uniform(low, high, (count, 1))

        def sample_flag(probability: float) -> NDArray[np.bool_]:
            return sample_range(0, 1) < probability

        self.count = count
        self.area = np.exp(sample_range(6.7, 9.2))
        self.has_floor_heating = sample_flag(0.2)
        self.heat_loss = np.where(self.has_floor_heating, sample_range(0.5, 0.9), sample_range(0.7, 1.9))
        self.design_supply = np.where(self.has_floor_heating, sample_range(34, 42), sample_range(52, 78))
        self.max_setpoint = np.round(self.design_supply + np.where(self.has_floor_heating, 8, 14))
        self.emitter_hours = np.where(self.has_floor_heating, sample_range(3, 7), sample_range(0.3, 0.8))
        self.air_capacity, self.mass_capacity = sample_range(7, 16), sample_range(40, 140)
        self.mass_coupling = sample_range(3, 9)
        self.aperture, self.internal_gain = sample_range(0.015, 0.05), sample_range(2, 5)
        self.pipe_loss = sample_range(0.02, 0.08)
        self.valve_temperature, self.valve_band = sample_range(21.3, 23.5), sample_range(1, 2)
        self.open_fraction = np.where(sample_flag(0.2), 1, sample_range(0.05, 0.5))
        self.tap_water = sample_flag(0.5) * sample_range(2, 4)
        self.sensor_noise = sample_range(0.01, 0.08)
        self.has_solar_sensor = sample_flag(0.5)
        self.stop_temperature = sample_range(13, 16)

        role = np.arange(count)[:, None] % 8
        self.is_stale, self.has_wrong_meter = role == 3, role == 7
        margin = np.where(self.is_stale, sample_range(0.15, 0.3), sample_range(0.03, 0.2))
        self.curve_shift = margin * 0.6 * (self.design_supply - 20)
        self.curve_slope = sample_range(0.95, 1.15)
        self.setback = sample_flag(0.5) * sample_range(0.05, 0.18) * (self.design_supply - 20)
        self.room_gain = sample_flag(0.15) * ~self.is_stale * sample_range(1, 4)
        self.changes_per_day = ~self.is_stale * np.exp(sample_range(np.log(1 / 30), np.log(1 / 4)))
        self.day_count = np.where(sample_flag(0.2), 90, sample_range(90, 730)).astype(int)

    def compute_design_curve(self, outdoor: Array) -> Array:
        """Returns the supply temperature that holds the north flat at 20.5 degrees with open valves and no sun."""
        load = np.maximum(20.5 - outdoor - 0.7 * self.internal_gain / self.heat_loss, 0)
        fraction: Array = (load / (20.5 - DESIGN_OUTDOOR_TEMPERATURE)) ** (1 / 1.3)
        return 20.5 + (self.design_supply - 20.5) * fraction


@dataclass
class StepResult:
    setpoint: Array
    heat: Array
    """In Wh, without tap water."""
    tap_water: Array
    is_cold: NDArray[np.bool_]


class Simulation:
    """Runs every building from each of `start_steps`. Equal seeds give equal occupants under any controller."""

    def __init__(self, fleet: Fleet, weather: Weather, start_steps: NDArray[np.int64], seed: int) -> None:
        self.fleet, self.weather, self.steps = fleet, weather, start_steps.copy()
        self.generator, self.shape = np.random.default_rng(seed), (fleet.count, len(start_steps))
        self.air, self.mass = np.full((3, *self.shape), 21.5), np.full((3, *self.shape), 21.0)
        self.emission, self.opening = np.zeros((3, *self.shape)), np.ones((3, *self.shape))
        self.occupancy = np.zeros((3, *self.shape))
        self.supply, self.return_temperature = np.full(self.shape, 35.0), np.full(self.shape, 30.0)
        self.room, self.manual_offset = np.full(self.shape, 21.5), np.zeros(self.shape)

    def is_running(self) -> NDArray[np.bool_]:
        return self.weather.averages[192][self.steps] < self.fleet.stop_temperature

    def read_observations(self) -> Array:
        """Returns `[buildings, episodes, observations]` in the order of the buildings template."""
        weather, steps = self.weather, self.steps
        angle = weather.hour[steps] * np.pi / 12
        irradiance = np.where(self.fleet.has_solar_sensor, weather.irradiance[steps], np.nan)
        columns = [weather.outdoor[steps], weather.averages[48][steps], irradiance, weather.price[steps]]
        columns += [np.sin(angle), np.cos(angle), self.room, self.supply.round(1), self.return_temperature.round(1)]
        return np.stack(np.broadcast_arrays(*columns), axis=-1)

    def compute_own_setpoint(self) -> Array:
        """The own curve is a line through the design curve at -15 and 5 degrees, with the caretaker's margins."""
        fleet, weather, steps = self.fleet, self.weather, self.steps
        cold, mild = (fleet.compute_design_curve(np.array(outdoor)) for outdoor in (-15.0, 5.0))
        outdoor = 0.5 * (weather.outdoor[steps] + weather.averages[48][steps])
        curve = mild + fleet.curve_slope * (cold - mild) * (5 - outdoor) / 20 + fleet.curve_shift
        schedule = 0.5 * (weather.hour[steps] // 2 == 2) - (weather.hour[steps] < 4) - (weather.hour[steps] >= 23)
        setpoint: Array = curve + fleet.setback * schedule + fleet.room_gain * (21.5 - self.room) + self.manual_offset
        return np.round(2 * setpoint) / 2

    def apply_setpoints(self, setpoints: Array | None = None) -> StepResult:
        """The own controller acts where `setpoints` is NaN."""
        fleet, weather, steps, generator = self.fleet, self.weather, self.steps, self.generator
        setpoint = self.compute_own_setpoint()
        if setpoints is not None:
            setpoint = np.where(np.isnan(setpoints), setpoint, setpoints)
        setpoint, is_running = np.clip(setpoint, MIN_SETPOINT, fleet.max_setpoint), self.is_running()
        self.supply += 0.7 * (np.where(is_running, setpoint, self.air[1]) - self.supply)

        position = np.clip(0.5 + (fleet.valve_temperature - self.air) / fleet.valve_band, 0, 1)
        self.opening += 0.4 * (position - self.opening)
        opening = fleet.open_fraction + (1 - fleet.open_fraction) * np.sqrt(self.opening)
        rated_power = EXPOSURES[0] * fleet.heat_loss * (20.5 - DESIGN_OUTDOOR_TEMPERATURE)
        excess = is_running * np.maximum(self.supply - self.air, 0) / (fleet.design_supply - 20.5)
        intake = rated_power * opening * excess**1.3
        self.emission += (intake - self.emission) * STEP_HOURS / (fleet.emitter_hours + STEP_HOURS / 2)
        cooling = 0.3 * (fleet.design_supply - 20) * (intake / rated_power).mean(0) / np.sqrt(opening.mean(0))
        self.return_temperature += 0.4 * (self.supply - cooling - self.return_temperature)

        self.occupancy += 0.2 * generator.normal(size=self.air.shape) - 0.02 * self.occupancy
        hour, outdoor = weather.hour[steps], weather.outdoor[steps]
        gains = fleet.internal_gain * np.maximum(1 + 0.4 * np.cos((hour - 20) * np.pi / 12) + 0.3 * self.occupancy, 0)
        sunlight = SUN_FACTORS * fleet.aperture * weather.irradiance[steps]
        airing = 0.15 * np.maximum(self.air - 23.5, 0) + 1.5 * (generator.random(self.air.shape) < 0.002)
        air_loss = EXPOSURES * fleet.heat_loss * (0.42 + 0.08 * weather.wind[steps]) + airing
        storage, transfer = fleet.mass_coupling * (self.air - self.mass), 0.6 * (self.air.mean(0) - self.air)
        air_heat = self.emission + gains + 0.3 * sunlight + transfer - storage - air_loss * (self.air - outdoor)
        mass_heat = 0.7 * sunlight + storage - 0.5 * EXPOSURES * fleet.heat_loss * (self.mass - outdoor)
        self.air += air_heat * STEP_HOURS / fleet.air_capacity
        self.mass += mass_heat * STEP_HOURS / fleet.mass_capacity
        coldest = self.air.min(0)
        self.room = (coldest + fleet.sensor_noise * generator.normal(size=self.shape)).round(1)

        change_draw, direction_draw, size_draw, water_draw = generator.random((4, *self.shape))
        size = np.where(fleet.has_floor_heating, 0.5, 1) * (1 + 3 * size_draw // 1)
        change = np.where(direction_draw > 0.5 + 0.12 * self.manual_offset, size, -size)
        has_complaint = (coldest < 19.7) & (change_draw < 0.01) & ~fleet.is_stale & (self.manual_offset < 8)
        is_changed = change_draw < fleet.changes_per_day / STEPS_PER_DAY
        self.manual_offset += np.where(has_complaint, size, is_changed * change)
        self.steps += 1
        pipe_loss = is_running * fleet.pipe_loss * (0.5 * (self.supply + self.return_temperature) - 12)
        tap_water = fleet.tap_water * 2 * water_draw * (1 - 0.8 * np.cos((hour - 3) * np.pi / 12))
        heat = STEP_HOURS * (intake.mean(0) + pipe_loss)
        return StepResult(setpoint, heat, STEP_HOURS * tap_water, is_running & (coldest < 20))
