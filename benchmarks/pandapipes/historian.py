"""Historian exports in three styles, and the site configs that describe them."""

from pathlib import Path

import pandas as pd

from .network import DENSITY, FloatArray
from .plant import COLUMNS, ELECTRICITY_PRICE, RAMPS_PER_HOUR, SETPOINT_MAXIMA, SETPOINT_MINIMA, TIME_ZONE, Plant

STYLES = ("wide_utc", "danish", "long")
TAGS = {
    "wide_utc": "OutdoorTemp HeatLoad SupplyTemp ReturnTemp Flow RemoteDP RemoteTemp FuelEnergy PumpEnergy "
    "SupplyTempSP PressureSP",
    "danish": "Udetemperatur Varmeeffekt Fremløb Retur Flow Differenstryk_net Fremløb_net Brændselsmåler "
    "Elmåler_pumper Fremløb_setpunkt Differenstryk_setpunkt",
    "long": "TT001.PV JT101.PV TIC101.PV TT102.PV FT101.PV PDT901.PV TT901.PV JQ201.TOT JQ301.TOT TIC101.SP PDIC101.SP",
}
UNITS = ("degC", "MW", "degC", "degC", "m3/h", "bar", "degC", "MWh", "MWh", "degC", "bar")
DECIMAL_COUNTS = (1, 3, 1, 1, 1, 2, 1, 3, 4, 1, 2)


def get_style(plant: Plant) -> str:
    return STYLES[int(plant.site_id.rsplit("-", 1)[1]) % len(STYLES)]


def get_tags(plant: Plant) -> dict[str, str]:
    """Return the historian's tag for each task column that `plant` measures."""
    tags = zip(COLUMNS, TAGS[get_style(plant)].split(), strict=True)
    return {column: tag for column, tag in tags if plant.has_remote_sensors or not column.startswith("remote")}


def get_unit(plant: Plant, column: str) -> tuple[str, float]:
    """Return the historian's unit of `column`, and the factor from the task's unit to it."""
    unit = UNITS[COLUMNS.index(column)]
    return ("kPa", 100.0) if unit == "bar" and get_style(plant) == "danish" else (unit, 1.0)


def write_export(directory: Path, plant: Plant, timestamps: pd.DatetimeIndex, readings: FloatArray) -> None:
    """Write `readings` (`COLUMNS`, in task units, NaN if missing) into `directory` as one file per month."""
    directory.mkdir(parents=True, exist_ok=True)
    style, frame = get_style(plant), pd.DataFrame(index=timestamps)
    for column, tag in get_tags(plant).items():
        index, (unit, factor) = COLUMNS.index(column), get_unit(plant, column)
        header = f"{tag} [{unit}]" if style == "wide_utc" else tag
        frame[header] = (readings[:, index].round(DECIMAL_COUNTS[index]) * factor).round(4)
    for _, month in frame.groupby(timestamps.year * 12 + timestamps.month):
        path = directory / f"{month.index[0]:%Y-%m-%d}.csv"
        if style == "danish":
            month.index = month.index.tz_convert(TIME_ZONE).strftime("%d.%m.%Y %H:%M")
            month.to_csv(path, sep=";", decimal=",", index_label="Tid", encoding="utf-8-sig", na_rep="-9999")
            continue
        month.index = month.index.strftime("%Y-%m-%dT%H:%M:%SZ")
        if style == "wide_utc":
            month.to_csv(path, index_label="Timestamp", na_rep="I/O Timeout")
        else:
            values = month.melt(var_name="Tag", value_name="Value", ignore_index=False)
            values.dropna().sort_index(kind="stable").to_csv(path, index_label="Timestamp")


def format_site_config(plant: Plant, log_directory: str, annual_heat_loss: float) -> str:
    """Return the site config for the exports that `write_export` puts in `log_directory`."""
    is_danish = get_style(plant) == "danish"
    lines = [f'logs = ["{log_directory}"]', "", "[format]", f'time_zone = "{TIME_ZONE}"']
    if is_danish:
        lines += ['decimal_mark = ","', "missing_values = [-9999]"]
    lines += ["", "[format.columns]", f'timestamp = "{"Tid" if is_danish else "Timestamp"}"']
    for column, tag in get_tags(plant).items():
        lines.append(f'{column} = {{ tag = "{tag}", unit = "{get_unit(plant, column)[0]}" }}')
    lines += ["", "[constants]", f"fuel_price = {plant.get_fuel_price()}", f"electricity_price = {ELECTRICITY_PRICE}"]
    lines += [f"annual_heat_loss = {annual_heat_loss:.0f}", "", "[limits]"]
    lines.append(f"network_flow.max = {1.1 * plant.network.get_design_flow() / DENSITY * 3600:.0f}")
    for index, column in enumerate(("supply_setpoint", "pressure_setpoint")):
        factor = get_unit(plant, column)[1]
        lines.append(
            f"{column} = {{ min = {SETPOINT_MINIMA[index] * factor}, max = {SETPOINT_MAXIMA[index] * factor}, "
            f"ramp_per_hour = {RAMPS_PER_HOUR[index] * factor} }}"
        )
    return "\n".join(lines) + "\n"
