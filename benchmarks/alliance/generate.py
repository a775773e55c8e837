"""Write a Pessimist task directory with logs as real district heating plants have them."""

import argparse
import json
import shutil
import sys
from collections.abc import Iterator
from pathlib import Path

import numpy as np
import pyarrow
import pyarrow.parquet

from . import simulator
from .simulator import Columns, Record

FLAGS = {
    "confounded": "manual changes follow an unlogged wind forecast and complaints",
    "setback": "4 K night setback from 22:00 to 04:00",
    "sizes": "plants of 2 to 200 MW; load, flow and reward are in raw units",
    "design-limits": "design temperatures of 80 to 115 degC; the cooler plants are limited to 95 degC",
    "missing-equipment": "a third of the plants have no tank, and a quarter no remote pressure sensor",
    "fuels": "fuel prices of 12 to 70 EUR/MWh with different condensation gains",
    "shutdowns": "half of the plants are off in July and August, and the historian keeps logging",
    "meter-resets": "the reward comes from a cumulative meter with resets and zero readings",
    "unmetered-comfort": "the logged reward omits unmet demand, which real plants do not meter",
    "total-cost": "the logged reward includes the fuel for the heat sold",
    "normalize": "workaround: scale load, flow and reward to 20 MW in sites/<site>.toml",
    "describe-plants": "workaround: constant columns for the parameters that differ between plants",
    "fill-columns": "workaround: constant columns for missing equipment",
    "no-echo": "workaround: observe only disturbances and the tank level",
    "log-only": "use builtin = 'log' instead of check.py",
}
REALISTIC_OPTIONS = {flag.replace("-", "_"): True for flag in list(FLAGS)[:8]}
RANGES = {
    "outdoor_temperature": (-40, 45),
    "heat_load": (0, 300),
    "hour_sin": (-1, 1),
    "hour_cos": (-1, 1),
    "supply_temperature": (0, 130),
    "return_temperature": (0, 100),
    "flow": (0, 6000),
    "remote_pressure": (-1, 8),
    "tank_level": (0, 1),
    "design_temperature": (70, 130),
    "has_tank": (0, 1),
    "fuel_price": (0, 200),
    "supply_setpoint": (60, 120),
    "pressure_setpoint": (0.6, 7),
    "tank_rate": (-1, 1),
}
CONTROLLED_NAMES = ["supply_temperature", "return_temperature", "flow", "remote_pressure", "tank_level"]


def sample_plants(plant_count: int, options: Record, seed: int) -> list[Record]:
    generator = np.random.default_rng(seed)
    sizes = generator.permutation(np.geomspace(2, 200, plant_count))
    design_temperatures = generator.permutation(np.linspace(80, 115, plant_count))
    tank_ranks, sensor_ranks, fuel_ranks = (generator.permutation(plant_count) for _ in range(3))
    plants = []
    for index in range(plant_count):
        quality = ["skilled", "average", "average", "stale"][index % 4]
        margin, slope, pressure_margin, tank_gain = {
            "skilled": (8, 1.05, 0.3, 0.4),
            "average": (13, 1.05, 0.7, 0.3),
            "stale": (30, 0.4, 1.8, 0.1),
        }[quality]
        price, condensation = (
            [(12, 0.001), (25, 0.005), (45, 0.003), (70, 0.001)][fuel_ranks[index] % 4]
            if options["fuels"]
            else (35, 0.003)
        )
        design_temperature = float(design_temperatures[index]) if options["design_limits"] else 95.0
        plants.append(
            {
                "name": f"plant-{index:02d}-{quality}",
                "is_stale": quality == "stale",
                "supply_margin": margin + generator.uniform(-1.5, 1.5),
                "curve_slope": slope + generator.uniform(-0.1, 0.1),
                "pressure_margin": pressure_margin + generator.uniform(-0.1, 0.1),
                "tank_gain": tank_gain,
                "size_mw": float(sizes[index]) if options["sizes"] else 20.0,
                "design_temperature": design_temperature,
                "supply_limit": 95.0 if design_temperature < 93 else 120.0,
                "has_tank": not (options["missing_equipment"] and tank_ranks[index] % 3 == 0),
                "has_remote_sensor": not (options["missing_equipment"] and sensor_ranks[index] % 4 == 0),
                "fuel_price": price,
                "condensation": condensation,
                "climate_mean": generator.uniform(5, 9),
                "delay_hours": generator.uniform(0.4, 1.0),
                "loss_fraction": generator.uniform(0.045, 0.07),
            }
        )
    return plants


def generate_logs(plants: list[Record], options: Record, day_count: int, seed: int) -> Iterator[tuple[Record, Columns]]:
    """Yield (plant, columns): 12 segments of day_count days, one per month."""
    parameters, weather, start_days = simulator.create_episodes(plants, 12, day_count + 1, seed)
    operator = simulator.Operator(parameters, options, seed + 1, with_dither=options["exploration"] == "dither")
    recorded = simulator.simulate_episodes(parameters, weather, operator, simulator.STEPS_PER_DAY, record=True)[
        "columns"
    ]
    generator = np.random.default_rng(seed + 2)
    seconds = (
        ((start_days[:12, None] + 1) * 86400 + np.arange(day_count * simulator.STEPS_PER_DAY) * 300)
        .ravel()
        .astype(np.int64)
    )
    for index, plant in enumerate(plants):
        columns = {
            name: values[:, index * 12 : (index + 1) * 12].T.ravel().copy()
            for name, values in recorded.items()
            if not name.startswith("hour_")
        }
        columns["reward"] += (
            columns.pop("comfort_penalty") * options["unmetered_comfort"]
            - columns.pop("sold_heat_cost") * options["total_cost"]
        )
        if options["shutdowns"] and index % 8 < 4:
            is_off = (seconds > 181 * 86400) & (seconds < 243 * 86400)
            for name, value in (
                ("heat_load", 0),
                ("flow", 0),
                ("remote_pressure", 0),
                ("reward", 0),
                ("tank_rate", 0),
                ("tank_level", 0),
                ("supply_temperature", 22),
                ("return_temperature", 21),
                ("supply_setpoint", 60),
                ("pressure_setpoint", 0.6),
            ):
                columns[name][is_off] = value
        if options["meter_resets"]:
            meter = 1e5 + np.concatenate([[0], np.cumsum(-columns.pop("reward"))[:-1]])
            for row_index in np.sort(generator.integers(len(meter), size=3)):
                meter[row_index:] -= meter[row_index]
            meter[generator.integers(len(meter), size=10)] = 0
            columns["cost_meter"] = meter
        yield plant, {"timestamp": pyarrow.array(seconds + 1735689600, pyarrow.timestamp("s", "UTC")), **columns}


def format_task(observation_names: list[str], options: Record) -> str:
    lines = ['name = "alliance"', "step_seconds = 300", "discount = 0.99"]
    if options["meter_resets"]:
        lines += [
            '\n[[inputs]]\nname = "cost_meter"\nmin = 0\nmax = 1e12',
            '\n[[inputs]]\nname = "step_cost"\nmin = 0\nmax = 1000\nexpression = "cost_meter - lag(cost_meter, 1)"',
        ]
    for name in observation_names + simulator.ACTION_NAMES:
        is_action = name in simulator.ACTION_NAMES
        lines += [
            f'\n[[{"actions" if is_action else "observations"}]]\nname = "{name}"',
            f"min = {RANGES[name][0]}\nmax = {RANGES[name][1]}",
        ]
        if not is_action:
            lines += [f'role = "{"controlled" if name in CONTROLLED_NAMES else "disturbance"}"']
        if name.startswith("hour_"):
            lines += [f'expression = "{name[5:]}(hour_of_day * pi / 12)"']
    if options["meter_resets"]:
        lines += ['\n[reward]\nexpression = "-next(step_cost)"']
    lines += [
        '\n[reference]\nlog = "reference.parquet"',
        'builtin = "log"' if options["log_only"] else f'command = ["{sys.executable}", "check.py"]',
    ]
    return "\n".join(lines) + "\n"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--days-per-month", type=int, default=15, choices=range(1, 30), metavar="1..29")
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--exploration", choices=["dither", "manual", "none"], default="manual")
    parser.add_argument("--dither-scale", type=float, default=1.0, help="1 is 3 K, 0.25 bar and 0.25 of the tank rate")
    parser.add_argument("--realistic", action="store_true", help="enable the first eight flags below")
    for flag, description in FLAGS.items():
        parser.add_argument(f"--{flag}", action="store_true", help=description)
    options = vars(parser.parse_args())
    output_directory = options.pop("output_directory")
    if options["realistic"]:
        options.update(REALISTIC_OPTIONS)
    (output_directory / "sites").mkdir(parents=True, exist_ok=True)
    observation_names = list(RANGES)[:4] + (["tank_level"] if options["no_echo"] else CONTROLLED_NAMES)
    if options["describe_plants"]:
        observation_names += [
            name
            for name, flag in (
                ("design_temperature", "design_limits"),
                ("has_tank", "missing_equipment"),
                ("fuel_price", "fuels"),
            )
            if options[flag]
        ]
    seed = 1000 * options["seed"]
    plants = sample_plants(options["sites"], options, seed)
    scaled_names = ["heat_load", "flow", "cost_meter" if options["meter_resets"] else "reward"]
    for plant, columns in generate_logs(plants, options, options["days_per_month"], seed + 10):
        if not options["fill_columns"]:
            for name in ([] if plant["has_tank"] else ["tank_level", "tank_rate"]) + (
                [] if plant["has_remote_sensor"] else ["remote_pressure"]
            ):
                del columns[name]
        pyarrow.parquet.write_table(pyarrow.table(columns), output_directory / "sites" / f"{plant['name']}.parquet")
        if options["normalize"]:
            (output_directory / "sites" / f"{plant['name']}.toml").write_text(
                "[format.columns]\n"
                + "".join(
                    f'{name} = {{ tag = "{name}", scale = {20 / plant["size_mw"]} }}\n'
                    for name in scaled_names
                    if name != "flow" or not options["no_echo"]
                )
            )
    tables: list[pyarrow.Table] = []
    for plant, columns in generate_logs(sample_plants(8, options, seed + 1), options, 4, seed + 20):
        if options["normalize"]:
            columns.update({name: columns[name] * 20 / plant["size_mw"] for name in scaled_names})
        # Each reference plant gets its own 365-day period, so that the log needs no series column.
        seconds = columns["timestamp"].cast(pyarrow.int64()).to_numpy() - len(tables) * 365 * 86400
        tables.append(pyarrow.table({**columns, "timestamp": pyarrow.array(seconds, pyarrow.timestamp("s", "UTC"))}))
    pyarrow.parquet.write_table(pyarrow.concat_tables(tables), output_directory / "reference.parquet")
    (output_directory / "task.toml").write_text(format_task(observation_names, options))
    (output_directory / "fleet.json").write_text(
        json.dumps({"options": options, "plants": plants, "observation_names": observation_names}, indent=1)
    )
    (output_directory / "baselines.json").unlink(missing_ok=True)
    for file_name in ("check.py", "simulator.py"):
        shutil.copy(Path(__file__).parent / file_name, output_directory)


if __name__ == "__main__":
    main()
