"""Acts as a plant's engineer: runs `init`, corrects its draft, and runs `check-log`."""

import subprocess
import tomllib
from collections import Counter
from pathlib import Path

import tomli_w

from .fleet import Plant
from .historian import list_channels
from .network import MEAN_OUTPUT_SHARE

SUPPLY_AMPLITUDE = 1.5  # K, as in the documented example
PRESSURE_AMPLITUDE = 0.15  # bar


def run_command(*arguments: str | Path) -> str:
    result = subprocess.run(arguments, capture_output=True, text=True)
    if result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}:\n{result.stderr}")
    return result.stdout


def normalize_unit(unit: str) -> str:
    return unit.replace("°", "deg").replace("³", "3")


def configure_site(binary: Path, task_directory: Path, plant: Plant) -> Counter[str]:
    """Returns the number of corrections to the draft, by kind. Limits and prices are not corrections."""
    task, exports = task_directory / "task.toml", task_directory / "sites" / plant.name
    config_path = exports.with_suffix(".toml")
    corrections: Counter[str] = Counter()
    options = ["--time-zone", plant.time_zone]
    if plant.export_style == "nordic":
        options += ["--encoding", "windows-1252"]
        corrections["prompted"] += 1
    run_command(binary, "init", exports, "--task", task, "--output", task_directory, *options)
    config = tomllib.loads(config_path.read_text())
    channels = list_channels(plant)
    columns = config["format"]["columns"]
    for column in columns.keys() - channels.keys() - {"timestamp"}:
        corrections["prompted" if "?" in columns.pop(column).values() else "wrong"] += 1
    for column, channel in channels.items():
        expected = {"tag": channel.tag, "unit": normalize_unit(channel.unit)}
        if (drafted := columns.get(column)) is None:
            corrections["omitted"] += 1
        elif "?" in drafted.values():
            corrections["prompted"] += 1
        elif (drafted["tag"], normalize_unit(drafted.get("unit", ""))) != (expected["tag"], expected["unit"]):
            corrections["wrong"] += 1
        columns[column] = (drafted or {}) | expected

    config["constants"] = {"fuel_price": plant.fuel_price, "electricity_price": plant.electricity_price}
    config["constants"]["annual_heat_loss"] = round(plant.loss_share * MEAN_OUTPUT_SHARE * plant.design_power * 8760)
    lower, upper = plant.supply_limits
    config["limits"] = {"supply_setpoint": {"min": lower, "max": upper, "ramp_per_hour": plant.ramp_per_hour}}
    if plant.has_pressure_setpoint:
        lower, upper = (round(limit * channels["pressure_setpoint"].scale, 3) for limit in plant.pressure_limits)
        config["limits"]["pressure_setpoint"] = {"min": lower, "max": upper}
    config["limits"]["network_flow"] = {"max": round(1.1 * 3.65 * plant.design_flow * channels["flow"].scale)}
    config_path.write_text(tomli_w.dumps(config))
    report = run_command(binary, "check-log", task, "--config", config_path, "--write-constants")
    (task_directory / f"check-log-{plant.name}.txt").write_text(report)
    return corrections


def enable_trial(config_path: Path, plant: Plant) -> None:
    amplitude = {"supply_setpoint": SUPPLY_AMPLITUDE}
    if plant.has_pressure_setpoint:
        amplitude["pressure_setpoint"] = PRESSURE_AMPLITUDE * list_channels(plant)["pressure_setpoint"].scale
    config_path.write_text(tomli_w.dumps(tomllib.loads(config_path.read_text()) | {"trial": {"amplitude": amplitude}}))
