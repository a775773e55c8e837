"""Adapts the field form, through crates/heating-sim/examples/field_plant.rs."""

import json
import struct
import subprocess
import tempfile
import tomllib
import weakref
from pathlib import Path

import numpy as np
import pyarrow.parquet

from ..scenarios import DAYS_PER_YEAR, Disturbance, Scenario
from ..workload import Action, Controller, Outcome, Simulation, Site, Table, Workload

START_UNIX_SECONDS = 1_735_689_600  # 1 January 2025, after the logs
LOGGED_SHARE = 0.5  # of each month
REQUEST = struct.Struct("<4f")
STEP, COLD_SPELL, PUMP_LOSS, NEW_BOILER, FUEL_PRICE, CUSTOMER_TEMPERATURE = range(6)
COLD_SPELL_DAYS = 7


class Fleet(Workload):
    name = "field"
    action_names = ("supply_setpoint", "pressure_setpoint", "tank_rate")
    meter_name = "cost_meter"

    def build_command(self, *arguments: object) -> list[str]:
        settings = f"--form=field --seed={self.seed} --sites={self.site_count} --scale={LOGGED_SHARE}"
        settings += " --without=unmetered-comfort" * self.is_unmet_heat_priced
        return [str(self.field_binary), *settings.split(), *map(str, arguments)]

    def describe_fleet(self) -> Table:
        return dict(
            json.loads(self.load_cached("fleet", lambda: subprocess.check_output(self.build_command("describe"))))
        )

    def create_task(self, template: Table) -> Table:
        return tomllib.loads(self.describe_fleet()["task"])

    def create_site(self, site_index: int) -> Site:
        description = self.describe_fleet()
        site, config = description["sites"][site_index], tomllib.loads(description["configs"][site_index])
        with tempfile.TemporaryDirectory() as directory:
            path = Path(directory) / "log.parquet"
            subprocess.run(self.build_command("write-log", site_index, path), check=True)
            table = pyarrow.parquet.ParquetFile(path).read()
        history = {name: table[name].to_numpy().astype(float) for name in table.column_names}
        history["timestamp"] /= 1000
        history["fuel_price"] = np.full(len(table), config["constants"].pop("fuel_price"))
        design = site["design"]
        traits = ["stale"] * (site["operator"]["activity"] == 0) + ["heat pump"] * (design["fuel"] == "heat-pump")
        traits += ["tank"] * ("tank_level" in history)
        traits += ["lacks sensor"] * (not {"remote_pressure", "remote_temperature"} <= set(history))
        return Site(site["id"], traits, config, history, START_UNIX_SECONDS)

    def start_plant(self, site_index: int, year_index: int, scenario: Scenario, controller: Controller) -> Simulation:
        description = self.describe_fleet()
        options = {"own": [], "best": [f"--operator={description['best_site_index']}"], "ceiling": ["--ceiling"]}
        command = self.build_command("run", site_index, year_index * DAYS_PER_YEAR, *options[controller])
        return Plant(command, description["reading_names"])


class Plant(Simulation):
    def __init__(self, command: list[str], reading_names: list[str]) -> None:
        process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
        weakref.finalize(self, process.communicate)
        assert process.stdin and process.stdout
        self.requests, self.replies, self.reading_names = process.stdin, process.stdout, reading_names
        self.reply = struct.Struct(f"<{10 + len(reading_names)}d")
        self.read_reply()

    def read_reply(self) -> tuple[Action, Outcome]:
        values = self.reply.unpack(self.replies.read(self.reply.size))
        self.own_action, self.readings = values[7:10], values[10:]
        return values[:3], values[3:7]

    def set_disturbance(self, disturbance: Disturbance) -> None:
        previous, self.disturbance = self.disturbance, disturbance
        rise, price_factor = disturbance.customer_temperature_rise, disturbance.fuel_price_factor
        for code, is_starting, value in (
            (COLD_SPELL, disturbance.is_cold_spell > previous.is_cold_spell, COLD_SPELL_DAYS),
            (PUMP_LOSS, disturbance.pressure_factor < previous.pressure_factor, 0),
            (NEW_BOILER, disturbance.has_new_boiler > previous.has_new_boiler, 0),
            (FUEL_PRICE, price_factor != previous.fuel_price_factor, price_factor),
            (CUSTOMER_TEMPERATURE, rise != previous.customer_temperature_rise, rise),
        ):
            if is_starting:
                self.requests.write(REQUEST.pack(code, value, 0, 0))

    def read_sensors(self) -> dict[str, float]:
        return dict(zip(self.reading_names, self.readings, strict=True))

    def get_own_action(self) -> Action:
        return self.own_action

    def apply_action(self, action: Action) -> tuple[Action, Outcome]:
        self.requests.write(REQUEST.pack(STEP, *action))
        return self.read_reply()
