"""Write a task directory of pandapipes plants that `pessimist local` accepts."""

import argparse
import os
import shutil
import subprocess
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import pandas as pd

from .historian import format_site_config, write_export
from .network import FloatArray, tabulate_network
from .plant import (
    HEAT_LOSS_INDEX,
    LOG_END,
    SETPOINT_SLICE,
    UNMET_HEAT_INDEX,
    Plant,
    compute_operator_setpoints,
    measure_rows,
    sample_conditions,
    sample_plant,
    save_plant,
    simulate_schedule,
)


def simulate_history(plant: Plant, table: FloatArray) -> tuple[pd.DatetimeIndex, FloatArray, FloatArray]:
    """Return the log until `LOG_END`: readings at each timestamp with the setpoints that apply from it, and the unmet
    heat of the step before it.
    """
    conditions = sample_conditions(plant, LOG_END - pd.Timedelta(days=plant.log_day_count), plant.log_day_count)
    rows = simulate_schedule(plant, table, conditions, compute_operator_setpoints(plant, table, conditions))
    readings = measure_rows(rows[:-1], conditions.sensor_noise[1:])
    readings[:, SETPOINT_SLICE] = rows[1:, SETPOINT_SLICE]
    generator = np.random.default_rng(plant.seed)
    for outage_start in generator.integers(len(readings) - 200, size=plant.log_day_count // 45):
        readings[outage_start : outage_start + generator.integers(2, 150)] = np.nan
    return conditions.timestamps[1:], readings, rows[:-1, UNMET_HEAT_INDEX]


def compute_mean_heat_loss(plant: Plant, table: FloatArray) -> float:
    """Return the pipes' loss in MW over a year under the plant's own operator."""
    conditions = sample_conditions(plant, LOG_END - pd.Timedelta(days=365), 365)
    rows = simulate_schedule(plant, table, conditions, compute_operator_setpoints(plant, table, conditions))
    return float(rows[:, HEAT_LOSS_INDEX].mean())


def generate_site(binary: str, directory: Path, seed: int, index: int) -> str:
    """Write the table, exports and config of plant `index`, and return a one-line description."""
    plant = sample_plant(seed, index)
    table = tabulate_network(plant.network)
    save_plant(directory, plant, table)
    write_export(directory / "sites" / plant.site_id, plant, *simulate_history(plant, table)[:2])
    config_path = directory / "sites" / f"{plant.site_id}.toml"
    config_path.write_text(
        format_site_config(plant, plant.site_id, 8760 * compute_mean_heat_loss(plant, table)), "utf-8"
    )
    subprocess.check_output(
        [binary, "check-log", directory / "task.toml", "--config", config_path, "--write-constants"]
    )
    return (
        f"{plant.site_id}: {plant.network.design_power_mw:.0f} MW {plant.source}, {plant.log_day_count} days, "
        f"margins {plant.temperature_margin:.1f} K and {plant.pressure_margin:.2f} bar"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--site-count", type=int, default=12)
    parser.add_argument("--pessimist", metavar="BINARY", default="pessimist", help="estimates the sites' constants")
    arguments = parser.parse_args()
    arguments.directory.mkdir(parents=True, exist_ok=True)
    shutil.copy(Path(__file__).parents[2] / "examples/district-heating/task.toml", arguments.directory)
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as executor:
        generate = partial(generate_site, arguments.pessimist, arguments.directory, arguments.seed)
        for description in executor.map(generate, range(arguments.site_count)):
            print(description, flush=True)


if __name__ == "__main__":
    main()
