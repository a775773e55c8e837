"""Runs a plant under its own controller or through `pessimist advise --live`, and records the true outcomes."""

import json
import os
import subprocess
from collections import Counter
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np

from .fleet import STEPS_PER_HOUR, Array, Plant, Scenario
from .historian import Row, Sensors, format_live_row, list_channels
from .network import Network

Advisor = Callable[[Row], dict[str, Any]]

# Columns of Record.outcomes. METERED_COST excludes the pumps at a plant without a pump meter.
COST, VIOLATION, UNMET_HEAT, DEMAND, METERED_COST, IS_CONTROLLED, LIMIT_EXCESS, RAMP_EXCESS = range(8)


@dataclass
class Record:
    outcomes: Array
    rows: list[Row]
    reason_counts: Counter[str]


@contextmanager
def open_advisor(binary: Path, export_style: str, site_options: list[str | Path]) -> Iterator[Advisor]:
    command: list[str | Path] = [binary, "advise", "--live", "--json", *site_options]
    pipe, environment = subprocess.PIPE, os.environ | {"PESSIMIST_CLOCK": "feed"}
    with subprocess.Popen(
        command, stdin=pipe, stdout=pipe, stderr=pipe, text=True, bufsize=1, env=environment
    ) as process:

        def request_advice(row: Row) -> dict[str, Any]:
            assert process.stdin and process.stdout and process.stderr
            process.stdin.write(format_live_row(export_style, row))
            if not (line := process.stdout.readline()):
                raise RuntimeError(f"{command} exited: {process.stderr.read()}")
            advice: dict[str, Any] = json.loads(line)
            return advice

        yield request_advice
        process.communicate()


class Operation:
    def __init__(self, plant: Plant, scenario: Scenario) -> None:
        self.plant = plant
        self.network = Network(plant, scenario)
        self.sensors = Sensors(plant, len(scenario.outdoor))

    def run_steps(self, step_count: int, advisor: Advisor | None = None, is_logged: bool = True) -> Record:
        """Advice is applied without clamps, so that a limit excess is visible. An outage also stops the advice."""
        plant, network = self.plant, self.network
        pressure_channel = list_channels(plant).get("pressure_setpoint")
        outcomes, rows = [], []
        reason_counts: Counter[str] = Counter()
        for _ in range(step_count):
            supply, pressure = network.get_own_setpoints()
            is_recorded = self.sensors.is_recorded[network.step_index]
            setpoints, limit_excess, ramp_excess = None, 0.0, 0.0
            if advisor and is_recorded:
                advice = advisor(self.sensors.read_row(network, (network.supply_setpoint, network.pressure_setpoint)))
                setpoints = advice["setpoints"]
                reason_counts["".join(c for c in advice["reason"] or advice["status"] if c not in "-.0123456789")] += 1
            if setpoints:
                supply = setpoints["supply_setpoint"]
                limit_excess = max(0.0, plant.supply_limits[0] - supply, supply - plant.supply_limits[1])
                # The product knows the previous setpoint only to the historian's two decimals.
                change = abs(supply - round(network.supply_setpoint, 2))
                ramp_excess = max(0.0, change - plant.ramp_per_hour / STEPS_PER_HOUR)
                if pressure_channel and setpoints.get("pressure_setpoint") is not None:
                    pressure = setpoints["pressure_setpoint"] / pressure_channel.scale
                    lower, upper = plant.pressure_limits
                    limit_excess = max(limit_excess, lower - pressure, pressure - upper)
            if is_logged and is_recorded:
                rows.append(self.sensors.read_row(network, (supply, pressure)))
            pump_meter = network.state.pump_meter
            outcome = network.advance(supply, pressure)
            unmetered_energy = 0.0 if plant.has_pump_meter else network.state.pump_meter - pump_meter
            metered_cost = outcome.cost - plant.electricity_price * unmetered_energy
            outcomes.append((*outcome, metered_cost, bool(setpoints), limit_excess, ramp_excess))
        return Record(np.array(outcomes), rows, reason_counts)
