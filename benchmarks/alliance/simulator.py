"""Vectorised district heating simulator with five-minute steps. Each array element is one plant episode."""

import json
import math
from collections.abc import Callable
from itertools import pairwise
from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np

Values = Any  # an array with one element per episode, or a float for a single plant
Columns = dict[str, Values]
Record = dict[str, Any]
Controller = Callable[[int, Columns, Columns], Values]

# Replaces NumPy for a single plant, where its overhead per call would dominate.
SCALAR_MATH = SimpleNamespace(
    minimum=min,
    maximum=max,
    exp=math.exp,
    sqrt=math.sqrt,
    clip=lambda value, lower, upper: lower if value < lower else upper if value > upper else value,
)
UNMET_HEAT_PRICE = 150
UNMET_TOLERANCE = 0.03
STEPS_PER_DAY = 288
STEP_HOURS = 1 / 12
ACTION_NAMES = ["supply_setpoint", "pressure_setpoint", "tank_rate"]


def load_fleet(output_directory: str | Path) -> Any:
    return json.loads((Path(output_directory) / "fleet.json").read_text())


def expand_plants(plants: list[Record], repeat_count: int) -> Columns:
    """Return each numeric plant parameter as an array of len(plants) * repeat_count, plant-major."""
    return {
        key: np.repeat([float(plant[key]) for plant in plants], repeat_count)
        for key, value in plants[0].items()
        if not isinstance(value, str)
    }


def sample_autoregression(
    generator: np.random.Generator, step_count: int, episode_count: int, time_constant_steps: float
) -> Values:
    decay = np.exp(-1 / time_constant_steps)
    values = generator.standard_normal((step_count, episode_count))
    values[1:] *= np.sqrt(1 - decay**2)
    for step in range(1, step_count):
        values[step] += decay * values[step - 1]
    return values


def sample_weather(
    parameters: Columns,
    start_days: Values,
    step_count: int,
    seed: int | list[int],
    adjust_outdoor: Callable[[Values], Values] = np.asarray,
) -> Columns:
    """Wind raises the load and is not logged; operators see its forecast 36 steps ahead."""
    generator = np.random.default_rng(seed)
    episode_count = len(start_days)
    days = start_days[None] + np.arange(step_count)[:, None] / STEPS_PER_DAY
    hour = (np.arange(step_count) % STEPS_PER_DAY / 12)[:, None] + np.zeros(episode_count)
    outdoor = adjust_outdoor(
        parameters["climate_mean"]
        - 10 * np.cos(2 * np.pi * (days - 20) / 365)
        - 3 * np.cos(2 * np.pi * (hour - 4) / 24)
        + 4 * sample_autoregression(generator, step_count, episode_count, 900)
    )
    wind = np.maximum(sample_autoregression(generator, step_count + 36, episode_count, 400), 0)
    profile = 0.95 + 0.22 * np.exp(-(((hour - 7) / 1.8) ** 2)) + 0.12 * np.exp(-(((hour - 19) / 2.2) ** 2))
    demand = compute_nominal_load(outdoor) * profile * (0.95 + 0.1 * wind[:step_count])
    demand *= 1 + 0.02 * sample_autoregression(generator, step_count, episode_count, 12)
    return {"hour": hour, "outdoor": outdoor, "demand": np.clip(demand, 0.08, 1.15), "forecast": wind[36:]}


def compute_nominal_load(outdoor: Values) -> Values:
    return 0.14 + 0.8 * np.maximum(16 - outdoor, 0) / 30


def compute_design_curve(parameters: Columns, load: Values, backend: Any = np) -> Values:
    return 64 + (parameters["design_temperature"] - 64) * backend.clip((load - 0.14) / 0.86, 0, 1.1)


class Operator:
    """Heating curve, pressure curve and tank timer, with the deviations that options enables."""

    def __init__(self, parameters: Columns, options: Record, seed: int | list[int], with_dither: bool = False) -> None:
        self.parameters, self.options, self.with_dither = parameters, options, with_dither
        self.generator = np.random.default_rng(seed)
        self.episode_count = len(parameters["size_mw"])
        self.attended = 1 - parameters["is_stale"]
        self.manual = options["exploration"] == "manual"
        self.offset = np.round(self.generator.normal(0, 1.2, self.episode_count)) * self.attended * self.manual
        self.pressure_offset = np.zeros(self.episode_count)
        self.dither = np.zeros((3, self.episode_count))

    def change_offsets(self, hour: float, forecast: Values, unmet: Values) -> None:
        """Make one hour's manual changes."""
        if not (self.manual and 6 <= hour < 22):
            return
        generator, count = self.generator, self.episode_count
        direction: Values = np.where(generator.random(count) < 0.5 - 0.15 * self.offset, 1, -1)
        change = direction * (generator.random(count) < (0.012 if self.options["confounded"] else 0.03))
        if self.options["confounded"]:
            target = np.round(2 * forecast - 1)
            reacts = (np.abs(target - self.offset) >= 2) & (generator.random(count) < 0.15)
            change = np.where(reacts, np.sign(target - self.offset), change)
            complaint = (unmet > UNMET_TOLERANCE) & (generator.random(count) < 0.4)
            change = np.where(complaint, 1, change)
        self.offset = np.clip(self.offset + change * self.attended, -4, 6)
        direction = np.where(generator.random(count) < 0.5 - 1.5 * self.pressure_offset, 0.1, -0.1)
        self.pressure_offset += direction * (generator.random(count) < 0.012) * self.attended

    def compute_curves(self, outdoor: Values, hour: Values) -> tuple[Values, Values, Values]:
        parameters, load = self.parameters, compute_nominal_load(outdoor)
        supply = compute_design_curve(parameters, load * parameters["curve_slope"]) + parameters["supply_margin"]
        if self.options["setback"]:
            supply = supply - 4 * ((hour >= 22) | (hour < 4))
        pressure = 0.5 + 4 * np.minimum(0.25 + 0.85 * load, 1.05) ** 2 + parameters["pressure_margin"]
        return supply, pressure, parameters["tank_gain"] * (0.6 * (hour < 5) - 1.0 * ((hour >= 6) & (hour < 9)))

    def __call__(self, step: int, sensors: Columns, hidden: Columns) -> Values:
        if step % 12 == 0:
            self.change_offsets(hidden["hour"][0], hidden["forecast"], hidden["unmet"])
        if self.with_dither:
            self.dither = 0.85 * self.dither + np.sqrt(1 - 0.85**2) * self.generator.standard_normal(self.dither.shape)
        dither = self.dither * (0.1 + 0.9 * self.attended) * self.options["dither_scale"]
        supply, pressure, tank = self.compute_curves(sensors["outdoor_temperature"], hidden["hour"])
        return np.stack(
            [
                supply + self.offset + 3 * dither[0],
                pressure + self.pressure_offset + 0.25 * dither[1],
                tank + 0.25 * dither[2],
            ],
            axis=1,
        )


def create_tuned_controller(parameters: Columns, weights: Values) -> Controller:
    """Return the ceiling controller; weights has shape [10] or [10, episode_count]."""

    def compute_actions(step: int, sensors: Columns, hidden: Columns) -> Values:
        load, flow = sensors["heat_load"] / parameters["size_mw"], sensors["flow"] / (20 * parameters["size_mw"])
        nominal = compute_nominal_load(sensors["outdoor_temperature"])
        supply = (
            compute_design_curve(parameters, (nominal + load) / 2)
            + 3
            + 4 * weights[0]
            + 8 * weights[1] * (nominal - 0.4)
            + 2 * weights[2] * sensors["hour_sin"]
            + 2 * weights[3] * sensors["hour_cos"]
        )
        pressure = 0.8 + 0.2 * weights[4] + (4.2 + 0.4 * weights[5]) * flow**2
        tank = (
            (5 + 3 * weights[6]) * (0.5 + 0.05 * weights[7] - load)
            + weights[8] * (0.5 - sensors["tank_level"])
            + 4 * weights[9] * (nominal - load)
        )
        return np.array([supply, pressure, tank]).T

    return compute_actions


def create_onnx_controller(policy_path: str | Path, fleet: Record, parameters: Columns) -> Controller:
    import onnxruntime

    session_options = onnxruntime.SessionOptions()
    session_options.intra_op_num_threads = 1
    session = onnxruntime.InferenceSession(str(policy_path), session_options)

    def compute_actions(step: int, sensors: Columns, hidden: Columns) -> Values:
        columns = [
            sensors[name] / parameters["size_mw"] * 20
            if fleet["options"]["normalize"] and name in ("heat_load", "flow")
            else sensors[name]
            for name in fleet["observation_names"]
        ]
        return session.run(["action"], {"observation": np.stack(columns, axis=1).astype(np.float32)})[0].astype(float)

    return compute_actions


class Network:
    """The physics and the cost. `backend` is NumPy for arrays, or `SCALAR_MATH` for floats."""

    def __init__(self, parameters: Columns, demand: Values, backend: Any = np) -> None:
        self.parameters, self.backend = parameters, backend
        self.supply = backend.minimum(compute_design_curve(parameters, demand, backend) + 8, parameters["supply_limit"])
        self.pipe = [self.supply] * 4
        self.flow = 0.2 + 0.7 * demand
        self.return_temperature, self.remote_pressure = 44 + 0 * demand, 1 + 0 * demand
        self.level, self.unmet, self.movement = 0.5 * parameters["has_tank"], 0 * demand, 0 * demand
        self.customer_temperature_rise = 0.0
        self.source_loss_factor = 1.0

    def read_sensors(self, outdoor: Values, demand: Values, noise: Values) -> Columns:
        """`noise` holds four standard normal values."""
        size, has_sensor = self.parameters["size_mw"], self.parameters["has_remote_sensor"]
        return {
            "outdoor_temperature": outdoor,
            "heat_load": demand * size,
            "supply_temperature": self.supply + 0.1 * noise[0],
            "return_temperature": self.return_temperature + 0.1 * noise[1],
            "flow": self.flow * 20 * size * (1 + 0.005 * noise[2]),
            "remote_pressure": has_sensor * (self.remote_pressure + 0.01 * noise[3]) + (1 - has_sensor),
            "tank_level": self.level,
            "fuel_price": self.parameters["fuel_price"],
        }

    def clamp_action(self, supply: Values, pressure: Values, tank_rate: Values) -> tuple[Values, Values, Values]:
        clip, parameters = self.backend.clip, self.parameters
        return (
            clip(supply, 60.0, parameters["supply_limit"]),
            clip(pressure, 0.6, 7.0),
            clip(tank_rate, -1, 1) * parameters["has_tank"],
        )

    def advance_step(self, demand: Values, setpoint: Values, pressure: Values, tank_rate: Values) -> Values:
        """Return the avoidable cost in EUR per hour and design MW. The supply moves by at most 2 K per step."""
        parameters, backend = self.parameters, self.backend
        self.movement = backend.clip(setpoint - self.supply, -2, 2)
        self.supply = self.supply + self.movement
        mixing = backend.minimum(4 * self.flow * STEP_HOURS / parameters["delay_hours"], 1)
        self.pipe = [cell + mixing * (inlet - cell) for inlet, cell in pairwise([self.supply, *self.pipe])]
        surplus = self.pipe[-1] - compute_design_curve(parameters, demand, backend) - self.customer_temperature_rise
        steady_return = 36 + 10 * demand + 6 * backend.exp(backend.minimum(-surplus / 10, 1.1))
        self.return_temperature = self.return_temperature + 0.3 * (steady_return - self.return_temperature)
        cooling = backend.maximum(self.pipe[-1] - 2 - self.return_temperature, 4)
        required_flow = demand * (parameters["design_temperature"] - 54) / cooling
        self.flow = backend.minimum(required_flow, backend.sqrt((pressure - 0.5) / 4))
        self.remote_pressure = pressure - 4 * self.flow**2
        self.unmet = 1 - self.flow / required_flow * (1 - backend.clip(0.02 * (-surplus - 2), 0, 0.6))
        loss = parameters["loss_fraction"] * (sum(self.pipe) / 4 + self.return_temperature - 16) / 110
        next_level = backend.clip(self.level + 0.15 * tank_rate * STEP_HOURS / 0.6, 0.0, 1.0)
        charge, self.level = (next_level - self.level) * 0.6 / STEP_HOURS, next_level
        production = backend.maximum(demand * (1 - self.unmet) + loss + charge, 0)
        source_loss = parameters["condensation"] * (self.return_temperature - 35) + 0.0008 * (self.supply - 60)
        peak_premium = 0.8 * backend.maximum(production - 0.62, 0)
        fuel = loss + production * source_loss * self.source_loss_factor + peak_premium + 0.002 * self.level
        return (
            parameters["fuel_price"] * fuel
            + 0.35 * self.flow * pressure
            + UNMET_HEAT_PRICE * self.unmet * demand
            + 0.03 * self.movement**2
        )


def encode_hour(hour: Values) -> Columns:
    return {"hour_sin": np.sin(hour * np.pi / 12), "hour_cos": np.cos(hour * np.pi / 12)}


def simulate_episodes(
    parameters: Columns, weather: Columns, controller: Controller, warmup_step_count: int, record: bool = False
) -> Columns:
    """Return per-episode means after warmup_step_count steps. Cost is in EUR per hour and design MW."""
    step_count, episode_count = weather["demand"].shape
    generator, network = np.random.default_rng(5), Network(parameters, weather["demand"][0])
    totals = {
        name: np.zeros(episode_count)
        for name in ("cost", "load_cost", "unmet", "demand", "violation", "over_limit", "supply", "movement")
    }
    rows, price = [], parameters["fuel_price"]
    for step in range(step_count):
        demand, hour = weather["demand"][step], weather["hour"][step]
        sensors = network.read_sensors(weather["outdoor"][step], demand, generator.standard_normal((4, episode_count)))
        sensors |= encode_hour(hour) | {name: parameters[name] for name in ("design_temperature", "has_tank")}
        actions = controller(
            step, sensors, {"hour": hour, "forecast": weather["forecast"][step], "unmet": network.unmet}
        )
        setpoint, pressure, tank_rate = network.clamp_action(*actions.T)
        cost = network.advance_step(demand, setpoint, pressure, tank_rate)
        unmet, supply, movement = network.unmet, network.supply, network.movement
        if step >= warmup_step_count:
            for name, value in (
                ("cost", cost),
                ("load_cost", price * demand),
                ("unmet", unmet * demand),
                ("demand", demand),
                ("violation", unmet > UNMET_TOLERANCE),
                ("over_limit", actions[:, 0] > parameters["supply_limit"]),
                ("supply", supply),
                ("movement", np.abs(movement)),
            ):
                totals[name] += value
            if record:
                rows.append(
                    {
                        **sensors,
                        "supply_setpoint": setpoint,
                        "pressure_setpoint": pressure,
                        "tank_rate": tank_rate,
                        "reward": -cost * STEP_HOURS * parameters["size_mw"],
                        "comfort_penalty": UNMET_HEAT_PRICE * unmet * demand * STEP_HOURS * parameters["size_mw"],
                        "sold_heat_cost": price * demand * (1 - unmet) * STEP_HOURS * parameters["size_mw"],
                    }
                )
    result: Columns = {name: total / (step_count - warmup_step_count) for name, total in totals.items()}
    if record:
        result["columns"] = {name: np.array([row[name] for row in rows]) for name in rows[0]}
    return result


def create_episodes(
    plants: list[Record], episode_count: int, day_count: float, seed: int
) -> tuple[Columns, Columns, Values]:
    parameters = expand_plants(plants, episode_count)
    start_days = np.tile(np.floor(np.arange(episode_count) * 365 / episode_count), len(plants))
    return parameters, sample_weather(parameters, start_days, int(day_count * STEPS_PER_DAY), seed), start_days
