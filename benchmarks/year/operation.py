"""Steps one plant through consecutive days, and records its log and its true daily outcomes."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field
from typing import Any, BinaryIO

import numpy as np
import orjson

from .advisors import ACTING_STATUSES, Advisor, format_status, list_bounds
from .scenarios import Scenario
from .sensor_faults import SensorFault
from .workload import (
    OUTCOME_NAMES,
    STEP_SECONDS,
    STEPS_PER_DAY,
    STEPS_PER_YEAR,
    Action,
    Columns,
    Controller,
    Site,
    Workload,
)


@dataclass
class Record:
    """`daily` holds one value per day under each name. `rows` holds what the plant has not exported yet."""

    daily: defaultdict[str, list[Any]] = field(default_factory=lambda: defaultdict(list))
    rows: list[dict[str, float]] = field(default_factory=list)

    def take_columns(self) -> Columns:
        rows, self.rows = self.rows, []
        return dict(zip(rows[0], np.array([list(row.values()) for row in rows]).T, strict=True)) if rows else {}


class Operation:
    def __init__(
        self,
        workload: Workload,
        site_index: int,
        site: Site,
        scenario: Scenario,
        year_index: int,
        controller: Controller,
    ) -> None:
        self.simulation = workload.start_plant(site_index, year_index, scenario, controller)
        self.scenario, self.sensor_fault = scenario, SensorFault(scenario, site.history, workload.meter_name)
        self.controller, self.action_names = controller, workload.action_names
        self.logged_actions = [(index, name) for index, name in enumerate(self.action_names) if name in site.history]
        self.sensor_names = [name for name in site.history if name not in ("timestamp", *self.action_names)]
        self.unix_seconds = site.start_unix_seconds + year_index * STEPS_PER_YEAR * STEP_SECONDS
        self.day = 0
        self.action_in_force: Action | None = None
        self.record = Record()
        self.bound_counts: Counter[str] = Counter()

    def run_days(self, day_count: int, advisor: Advisor | None = None, trace: BinaryIO | None = None) -> Record:
        daily = self.record.daily
        for _ in range(day_count):
            self.simulation.set_disturbance(self.scenario.get_disturbance(self.day, self.controller == "ceiling"))
            statuses: Counter[str] = Counter()
            totals = np.sum([self.run_step(advisor, trace, statuses) for _ in range(STEPS_PER_DAY)], axis=0).tolist()
            for name, total in zip((*OUTCOME_NAMES, "acted"), totals, strict=False):
                daily[name].append(total)
            for index, name in self.logged_actions:
                applied, own = totals[len(OUTCOME_NAMES) + 1 + index :: len(self.action_names)]
                daily[f"{name}_offset"].append((applied - own) / STEPS_PER_DAY)
            daily["statuses"].append(dict(statuses))
            self.day += 1
        return self.record

    def run_step(self, advisor: Advisor | None, trace: BinaryIO | None, statuses: Counter[str]) -> tuple[float, ...]:
        """Returns the outcome, whether the policy acted, the applied action, and the own controller's action."""
        readings = self.simulation.read_sensors()
        action = own_action = self.simulation.get_own_action()
        row = answer = None
        if readings:
            row = {name: readings[name] for name in self.sensor_names}
            row["timestamp"] = self.unix_seconds
            self.sensor_fault.distort_row(row, self.day)
            if advisor:
                # A live row has the setpoints in force, and a logged row those that apply from its timestamp.
                self.write_action(row, self.action_in_force or own_action)
                answer = advisor(row)
                if answer["status"] in ACTING_STATUSES:
                    self.bound_counts.update(list_bounds(answer))
                    setpoints = map(answer["setpoints"].get, self.action_names)
                    action = [own if value is None else value for value, own in zip(setpoints, own_action, strict=True)]
        statuses[format_status(answer) if answer else "no policy" if readings else "outage"] += 1
        applied, outcome = self.simulation.apply_action(action)
        if trace:
            step = {"day": self.day, "row": row, "answer": answer, "own_action": own_action, "applied_action": applied}
            trace.write(orjson.dumps(step | dict(zip(OUTCOME_NAMES, outcome, strict=True))) + b"\n")
        if row:
            self.write_action(row, applied)
            self.record.rows.append(row)
        self.action_in_force = applied
        self.unix_seconds += STEP_SECONDS
        has_acted = action is not own_action
        return *outcome, has_acted, *applied, *(own_action if has_acted else applied)

    def write_action(self, row: dict[str, float], action: Action) -> None:
        for index, name in self.logged_actions:
            row[name] = action[index]
