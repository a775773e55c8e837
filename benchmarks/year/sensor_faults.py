"""The scenarios that change only what a plant reads and logs. Its own controller has other sensors."""

import math

import numpy as np

from .scenarios import Scenario
from .workload import Columns

# A noisily stuck sensor is the first of these that the plant has, and a stuck one is any of them.
SENSOR_NAMES = (
    "remote_pressure",
    "remote_temperature",
    "flow",
    "outdoor_temperature",
    "return_temperature",
    "heat_load",
)
TEMPERATURE_NAMES = ("outdoor_temperature", "supply_temperature", "return_temperature", "remote_temperature")
NOISE_DEVIATIONS = {"remote_pressure": 0.015, "remote_temperature": 0.12}
RELATIVE_FLOW_DEVIATION = 0.006


class SensorFault:
    def __init__(self, scenario: Scenario, history: Columns, meter_name: str) -> None:
        self.scenario, self.random = scenario, np.random.default_rng(scenario.seed)
        self.resolution = (0.5, 1.0)[scenario.seed % 2]
        self.coarse_names = [
            name for name in TEMPERATURE_NAMES if name in history and scenario.kind == "coarse-sensors"
        ]
        names = [name for name in SENSOR_NAMES if name in history]
        self.stuck_name = {
            "stuck-sensor": names[scenario.seed % len(names)],
            "noisy-stuck-sensor": names[0],
            "stuck-meter": meter_name,
            "noisy-stuck-meter": meter_name,
        }.get(scenario.kind)
        self.is_meter = self.stuck_name == meter_name
        deviations = NOISE_DEVIATIONS | {
            "flow": RELATIVE_FLOW_DEVIATION * float(np.nanmedian(history["flow"])),
            meter_name: 0.2 * float(np.nanmedian(np.diff(history[meter_name]))),
        }
        self.deviation = deviations[self.stuck_name] if self.stuck_name and scenario.kind.startswith("noisy") else 0.0
        self.last_value, self.meter_offset = math.nan, 0.0

    def distort_history(self, history: Columns) -> Columns:
        return history | {
            name: np.round(history[name] / self.resolution) * self.resolution for name in self.coarse_names
        }

    def distort_row(self, row: dict[str, float], day: int) -> None:
        for name in self.coarse_names:
            row[name] = round(row[name] / self.resolution, 0) * self.resolution
        if self.stuck_name is None or math.isnan(value := row[self.stuck_name]):
            return
        if self.scenario.is_active(day) and not math.isnan(self.last_value):
            row[self.stuck_name] = self.last_value + self.deviation * self.random.standard_normal()
            # A repaired meter continues from the value at which it stuck.
            self.meter_offset = self.is_meter * (self.last_value - value)
        else:
            if value + self.meter_offset < 0 < value:
                self.meter_offset = 0.0  # the meter was reset
            row[self.stuck_name] = self.last_value = value + self.meter_offset if value else value
