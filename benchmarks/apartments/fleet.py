"""Writes a fleet's task directory, and scores controllers on a later year."""

import shutil
from collections.abc import Callable
from pathlib import Path

import numpy as np
import onnxruntime
import pyarrow
import pyarrow.parquet

from .simulator import MIN_SETPOINT, STEPS_PER_DAY, STEPS_PER_YEAR, Array, Fleet, Simulation, Weather

Controller = Callable[[Simulation], Array | None]

TEMPLATE_PATH = Path(__file__).parents[2] / "examples/buildings/task.toml"
# 1 January 2022, 00:00 UTC.
START_UNIX_SECONDS = 1_640_995_200
SENSOR_INDICES = {
    "outdoor_temperature": 0,
    "solar_irradiance": 2,
    "heat_price": 3,
    "room_temperature": 6,
    "supply_temperature": 7,
    "return_temperature": 8,
}
# Episodes start in these months. The first days are unscored: under the own controller, and then under the tested one.
EPISODE_MONTHS = np.array([0, 1, 2, 3, 8, 9, 10, 11])
SETTLING_DAYS, WARM_UP_DAYS, SCORED_DAYS = 8, 6, 24
# The tuned controller may have this fraction of cold steps more than the own one.
COLD_TOLERANCE = 0.003


def write_task_directory(fleet: Fleet, weather: Weather, end_day: int, seed: int, directory: Path) -> None:
    """The logs end on `end_day` of the third year."""
    row_count = 730 * STEPS_PER_DAY
    end_step = row_count + end_day * STEPS_PER_DAY
    simulation = Simulation(fleet, weather, np.array([end_step - row_count]), seed)
    rows = np.empty((row_count, fleet.count, 12), np.float32)
    for row in rows:
        row[:, :9], row[:, 9] = simulation.read_observations()[:, 0], simulation.is_running()[:, 0]
        result = simulation.apply_setpoints()
        # A wrong meter reads less the further the caretaker has raised the curve.
        meter_gain = np.exp(-0.08 * fleet.has_wrong_meter * simulation.manual_offset)
        row[:, 10], row[:, 11] = result.setpoint[:, 0], (meter_gain * (result.heat + result.tap_water))[:, 0]
    (directory / "sites").mkdir(parents=True)
    shutil.copy(TEMPLATE_PATH, directory)
    for index in range(fleet.count):
        log = rows[-fleet.day_count[index, 0] * STEPS_PER_DAY :, index].astype(float)
        columns = {name: log[:, column] for name, column in SENSOR_INDICES.items() if not np.isnan(log[0, column])}
        meter = 1e-6 * fleet.area[index] * (log[:, 11].cumsum() - log[:, 11])
        columns |= {"heating_enabled": log[:, 9], "supply_setpoint": log[:, 10], "heat_meter": (50 + meter).round(3)}
        seconds = START_UNIX_SECONDS + 900 * np.arange(end_step - len(log), end_step)
        path = directory / f"sites/block-{index:03}.parquet"
        timestamps = pyarrow.array(seconds, pyarrow.timestamp("s", "UTC"))
        pyarrow.parquet.write_table(pyarrow.table({"timestamp": timestamps, **columns}), path)
        limits = f"supply_setpoint = {{ min = {MIN_SETPOINT}, max = {fleet.max_setpoint[index, 0]} }}"
        path.with_suffix(".toml").write_text(f'[format]\ntime_zone = "UTC"\n\n[limits]\n{limits}\n')


def score_controller(
    fleet: Fleet, weather: Weather, controller: Controller, year: int = 3, copy_count: int = 1
) -> tuple[Array, Array]:
    """Returns the cost and the fraction of cold steps, as `[buildings, copy_count]`."""
    start_steps = year * STEPS_PER_YEAR + (30 * EPISODE_MONTHS + 1) * STEPS_PER_DAY
    simulation = Simulation(fleet, weather, np.tile(start_steps, copy_count), seed=year)
    totals = np.zeros((3, *simulation.shape))
    for step in range(-(SETTLING_DAYS + WARM_UP_DAYS) * STEPS_PER_DAY, SCORED_DAYS * STEPS_PER_DAY):
        price, is_running = weather.price[simulation.steps], simulation.is_running()
        result = simulation.apply_setpoints(controller(simulation) if step >= -WARM_UP_DAYS * STEPS_PER_DAY else None)
        if step >= 0:
            totals += [price * result.heat, result.is_cold, is_running]
    cost, cold_count, running_count = totals.reshape(3, fleet.count, copy_count, -1).sum(-1)
    return cost, cold_count / running_count


def create_feedback_controller(weights: Array) -> Controller:
    """`weights` is `[6, buildings, copies]`. Each is scaled so that 0 is plausible and 1 is a large change."""
    target, gain, slope, lead, sun, price = np.repeat(weights, len(EPISODE_MONTHS), axis=-1)

    def compute_setpoints(simulation: Simulation) -> Array:
        fleet, weather, steps = simulation.fleet, simulation.weather, simulation.steps
        average = weather.averages[48][steps]
        curve = fleet.compute_design_curve(average + (0.5 + 0.4 * lead) * (weather.outdoor[steps] - average))
        error = 20.6 + 0.4 * target - (0.2 + 0.5 * price) * (weather.price[steps] / 70 - 1) - simulation.room
        feedback = 0.25 * (fleet.design_supply - 20) * np.exp(gain) * error
        sunlight = fleet.has_solar_sensor * (0.005 + 0.01 * sun) * weather.irradiance[steps]
        setpoints: Array = 20 + (0.95 + 0.1 * slope) * (curve - 20) + feedback - sunlight
        return setpoints

    return compute_setpoints


def tune_controller(fleet: Fleet, weather: Weather) -> Controller:
    """Applies the cross-entropy method to each building, on the weather of the second year."""
    generator, (own_cost, own_cold) = np.random.default_rng(0), score_controller(fleet, weather, lambda _: None, 1)
    mean, deviation = np.zeros((6, fleet.count, 1)), np.full((6, fleet.count, 1), 0.6)
    for _ in range(6):
        weights = mean + deviation * generator.normal(size=(6, fleet.count, 12))
        cost, cold = score_controller(fleet, weather, create_feedback_controller(weights), 1, 12)
        losses = cost / own_cost + 4 * np.maximum(cold - own_cold - COLD_TOLERANCE, 0)
        elites = np.take_along_axis(weights, losses.argsort()[None, :, :3], -1)
        mean, deviation = elites.mean(-1, keepdims=True), 0.5 * (deviation + elites.std(-1, keepdims=True))
    return create_feedback_controller(mean)


def load_policy_files(directory: Path, count: int) -> Controller:
    options = onnxruntime.SessionOptions()
    options.intra_op_num_threads = 1
    paths = (directory / f"sites/block-{index:03}/policy.onnx" for index in range(count))
    sessions = [onnxruntime.InferenceSession(path, options) for path in paths]

    def compute_setpoints(simulation: Simulation) -> Array:
        pairs = zip(sessions, simulation.read_observations().astype(np.float32), strict=True)
        outputs = (session.run(["action", "is_valid"], {"observation": rows}) for session, rows in pairs)
        return np.array([np.where(is_valid > 0, actions[:, 0], np.nan) for actions, is_valid in outputs], float)

    return compute_setpoints
