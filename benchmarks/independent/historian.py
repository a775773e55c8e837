"""Sensors with noise and outages, and raw exports in the styles of six historians."""

import json
from collections.abc import Iterator
from datetime import datetime, timedelta
from pathlib import Path
from typing import NamedTuple
from zoneinfo import ZoneInfo

import numpy as np
import openpyxl

from .fleet import STEP_SECONDS, STEPS_PER_DAY, Plant
from .network import Network, State

COLUMNS = ("outdoor_temperature", *State._fields, "supply_setpoint", "pressure_setpoint")

# Tags and units in the order of COLUMNS.
TAGS = {
    "ignition": "Weather/OutdoorTemp|Net/HeatLoad|Net/SupplyTemp|Net/ReturnTemp|Net/Flow|Remote/DiffPressure"
    "|Remote/SupplyTemp|Boiler/FuelTotal|Pumps/EnergyTotal|Net/SupplyTempSP|Pumps/DiffPressureSP",
    "wincc_long": "Aussentemperatur|Waermeleistung|Vorlauftemperatur|Ruecklauftemperatur|Durchfluss|Schlechtpunkt_dp"
    "|Schlechtpunkt_Temp|Brennstoff_Zaehler|Pumpen_Zaehler|Vorlauf_Soll|Differenzdruck_Soll",
    "pi": "DH.TT001.PV|DH.QT110.PV|DH.TT101.PV|DH.TT102.PV|DH.FT103.PV|DH.PDT901.PV"
    "|DH.TT901.PV|DH.QQ201.TOT|DH.JQ301.TOT|DH.TIC101.SP|DH.PDIC104.SP",
    "nordic": "Udetemperatur|Varmeeffekt|Fremløbstemperatur|Returtemperatur|Flow|Differenstryk yderpunkt"
    "|Fremløb yderpunkt|Brændselsmåler|Elmåler pumper|Fremløb setpunkt|Differenstryk setpunkt",
    "wincc_trend": "T_outdoor|Q_net|T_supply|T_return|F_net|dP_remote|T_remote|E_fuel|E_pump|T_supply_SP|dP_SP",
    "spreadsheet": "Outdoor temp|Heat output|Supply temp|Return temp|Network flow|Critical point dp"
    "|Critical point temp|Fuel energy|Pump energy|Supply temp setpoint|Pump dp setpoint",
}
UNITS = {
    "ignition": "°C MW °C °C m3/h bar °C MWh kWh °C bar",
    "wincc_long": "°C kW °C °C m3/h bar °C kWh kWh °C bar",
    "pi": "°C MW °C °C l/s kPa °C GJ kWh °C kPa",
    "nordic": "°C MW °C °C m³/h bar °C MWh kWh °C bar",
    "wincc_trend": "°C MW °C °C m3/h bar °C MWh kWh °C bar",
    "spreadsheet": "°C GJ/h °C °C m3/h kPa °C GJ kWh °C kPa",
}
# Export units per task unit, and the decimal digits that the historian stores.
UNIT_FORMATS = {
    "°C": (1.0, 2),
    "MW": (1.0, 3),
    "kW": (1000.0, 0),
    "GJ/h": (3.6, 2),
    "m3/h": (1.0, 1),
    "m³/h": (1.0, 1),
    "l/s": (1 / 3.6, 2),
    "bar": (1.0, 2),
    "kPa": (100.0, 0),
    "MWh": (1.0, 2),
    "kWh": (1000.0, 0),
    "GJ": (3.6, 2),
}


class Channel(NamedTuple):
    column: str
    tag: str
    unit: str
    scale: float
    digit_count: int


class Row(NamedTuple):
    time: datetime
    values: dict[str, float | None]  # by tag; None while the sensor has failed


def list_channels(plant: Plant) -> dict[str, Channel]:
    is_present = {
        "remote_pressure": plant.has_remote_sensors,
        "remote_temperature": plant.has_remote_sensors,
        "pump_meter": plant.has_pump_meter,
        "pressure_setpoint": plant.has_pressure_setpoint,
    }
    tags, units = TAGS[plant.export_style].split("|"), UNITS[plant.export_style].split()
    return {
        column: Channel(column, tag, unit, *UNIT_FORMATS[unit])
        for column, tag, unit in zip(COLUMNS, tags, units, strict=True)
        if is_present.get(column, True)
    }


class Sensors:
    def __init__(self, plant: Plant, step_count: int) -> None:
        random = np.random.default_rng(plant.seed + 1)
        self.channels = [(COLUMNS.index(column), channel) for column, channel in list_channels(plant).items()]
        self.time_zone = ZoneInfo(plant.time_zone)
        self.noise = random.normal(size=(step_count, 7)) * [0.15, 0.01, 0.1, 0.1, 0.008, 0.02, 0.15]
        self.noise[:, 0] += random.normal(0, 0.5)
        self.failed_column = np.full(step_count, -1)
        self.is_recorded = np.ones(step_count, dtype=bool)
        for start in random.integers(step_count, size=step_count // (12 * STEPS_PER_DAY)):
            self.failed_column[start : start + int(random.lognormal(2, 1.3)) + 1] = random.integers(9)
        for start in random.integers(step_count, size=step_count // (70 * STEPS_PER_DAY)):
            self.is_recorded[start : start + int(random.lognormal(4.5, 1.2))] = False
        self.meter_reset_index = int(random.integers(2 * step_count))  # half of the fuel meters are replaced
        self.meter_origin: float | None = None

    def read_values(self, network: Network) -> tuple[tuple[float, ...], int]:
        """Returns the sensors of COLUMNS in the task's units, and the index of the one that has failed, or -1."""
        index, state = network.step_index, network.state
        if self.meter_origin is None and index >= self.meter_reset_index:
            self.meter_origin = state.fuel_meter
        noise = self.noise[index].tolist()
        readings = (
            network.scenario.outdoor[index] + noise[0],
            state.heat_load * (1 + noise[1]),
            state.supply_temperature + noise[2],
            state.return_temperature + noise[3],
            state.flow * (1 + noise[4]),
            state.remote_pressure + noise[5],
            state.remote_temperature + noise[6],
            state.fuel_meter - (self.meter_origin or 0.0),
            state.pump_meter,
        )
        return readings, int(self.failed_column[index])

    def read_row(self, network: Network, setpoints: tuple[float, float]) -> Row:
        readings, failed = self.read_values(network)
        readings += setpoints
        time = network.plant.start_time + timedelta(seconds=network.step_index * STEP_SECONDS)
        values = {
            channel.tag: None if column == failed else round(readings[column] * channel.scale, channel.digit_count)
            for column, channel in self.channels
        }
        return Row(time.astimezone(self.time_zone), values)


def format_values(row: Row, missing_text: str, decimal_mark: str = ".") -> list[str]:
    return [missing_text if value is None else str(value).replace(".", decimal_mark) for value in row.values.values()]


def format_lines(style: str, channels: list[Channel], rows: list[Row]) -> Iterator[str]:
    tags = [channel.tag for channel in channels]
    if style == "ignition":
        yield ",".join(f'"{name}"' for name in ["t_stamp", *tags])
        for row in rows:
            yield ",".join([f"{row.time:%Y-%m-%d %H:%M:%S}.000", *format_values(row, "")])
    elif style == "pi":
        yield ",".join(["Timestamp", *tags])
        for row in rows:
            yield ",".join([f"{row.time:%d-%b-%y %H:%M:%S}", *format_values(row, "I/O Timeout")])
    elif style == "nordic":
        yield ";".join(["Dato", "Tid", *tags, ""])
        yield ";".join(["", "", *(channel.unit for channel in channels), ""])
        for row in reversed(rows):
            yield ";".join([f"{row.time:%d-%m-%Y;%H:%M}", *format_values(row, "-9999", ","), ""])
    elif style == "wincc_trend":
        yield ";".join(f'"{tag} Time";"{tag} ValueY"' for tag in tags)
        for row in rows:
            time = f"{row.time:%d.%m.%Y %H:%M:%S}"
            yield ";".join(f"{time};{text}" for text in format_values(row, "", ","))
    else:
        yield '"VarName";"TimeString";"VarValue";"Validity";"Time_ms"'
        for row in rows:
            time = f"{row.time:%d.%m.%Y %H:%M:%S}"
            day_number = (row.time.replace(tzinfo=None) - datetime(1899, 12, 30)) / timedelta(days=1)
            serial_time = f"{day_number * 1e6:.4f}".replace(".", ",")
            for tag, text in zip(tags, format_values(row, "", ","), strict=True):
                yield f'"{tag}";"{time}";{text or 0};{int(bool(text))};{serial_time}'
        yield f'"$RT_COUNT$";{len(rows) * len(tags)};;;'


def write_export(plant: Plant, rows: list[Row], output_directory: Path) -> None:
    output_directory.mkdir(parents=True, exist_ok=True)
    path = output_directory / f"export-{rows[0].time:%Y%m%d}.csv"
    channels = list(list_channels(plant).values())
    if plant.export_style == "spreadsheet":
        workbook = openpyxl.Workbook(write_only=True)
        sheet = workbook.create_sheet("History")
        sheet.append([f"Process history, {plant.name}"])
        sheet.append(["Interval", "5 min"])
        sheet.append([])
        sheet.append(["Time", *(f"{channel.tag} [{channel.unit}]" for channel in channels)])
        for row in rows:
            sheet.append([row.time.replace(tzinfo=None), *row.values.values()])
        workbook.save(path.with_suffix(".xlsx"))
        return
    encoding = {"nordic": "windows-1252", "wincc_trend": "utf-16"}.get(plant.export_style, "utf-8")
    path.write_text("\r\n".join(format_lines(plant.export_style, channels, rows)) + "\r\n", encoding)


def format_live_row(style: str, row: Row) -> str:
    """A live row names its time and quality as the site's exports do."""
    time = row.time.isoformat()
    fields: dict[str, dict[str, str]] = {
        "ignition": {"t_stamp": time},
        "wincc_long": {"TimeString": time, "Validity": "1"},
        "pi": {"Timestamp": time},
        "nordic": {"Dato": time[:10], "Tid": time[11:]},
        "wincc_trend": {"timestamp": time},
        "spreadsheet": {"Time": time},
    }
    return json.dumps(fields[style] | row.values) + "\n"
