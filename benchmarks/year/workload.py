"""The interface between the benchmark and a simulator."""

import os
import pickle
from abc import ABC, abstractmethod
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Any, ClassVar, Literal, TypeVar

from .scenarios import DAYS_PER_YEAR, Array, Disturbance, Scenario

STEP_SECONDS = 300
STEPS_PER_HOUR = 12
STEPS_PER_DAY = 288
STEPS_PER_YEAR = DAYS_PER_YEAR * STEPS_PER_DAY
# Increase it with any change to a simulator, a scenario or a reference controller.
CACHE_VERSION = 4

Table = dict[str, Any]
Columns = dict[str, Array]
Action = Sequence[float]
# What acts where no advice does: the plant's own operator, the fleet's best operator, or the ceiling controller.
Controller = Literal["own", "best", "ceiling"]
# One step's truth. `cost` is the avoidable cost in EUR, with a price on `unmet_heat`, which has the unit of `demand`.
OUTCOME_NAMES = ("cost", "violation", "unmet_heat", "demand")
Outcome = Sequence[float]
Value = TypeVar("Value")


@dataclass(frozen=True)
class Site:
    id: str
    traits: list[str]
    config: Table
    # The columns that the plant logs, in the task's units. `timestamp` is in Unix seconds.
    history: Columns
    start_unix_seconds: int


class Simulation(ABC):
    """One plant from the start of a year. Each step calls `read_sensors`, `get_own_action` and `apply_action`."""

    disturbance = Disturbance()

    def set_disturbance(self, disturbance: Disturbance) -> None:
        self.disturbance = disturbance

    @abstractmethod
    def read_sensors(self) -> dict[str, float] | None:
        """Returns None during an outage of the historian, which also stops the advice."""

    @abstractmethod
    def get_own_action(self) -> Action: ...

    @abstractmethod
    def apply_action(self, action: Action) -> tuple[Action, Outcome]:
        """Returns `action` after the plant's limits and ramps, and the values of `OUTCOME_NAMES`."""


@dataclass(frozen=True)
class Workload(ABC):
    seed: int
    site_count: int
    cache_directory: Path
    field_binary: Path
    # Whether every plant's reward includes unmet heat. Without constraints, nothing else shows it.
    is_unmet_heat_priced: bool = False

    name: ClassVar[str]
    action_names: ClassVar[Sequence[str]]
    meter_name: ClassVar[str]

    @abstractmethod
    def create_task(self, template: Table) -> Table:
        """`template` is the district heating template of the binary under test."""

    @abstractmethod
    def create_site(self, site_index: int) -> Site: ...

    @abstractmethod
    def start_plant(self, site_index: int, year_index: int, scenario: Scenario, controller: Controller) -> Simulation:
        """`year_index` is 0 or 1. The weather and the noise depend only on it and on `site_index`."""

    def load_cached(self, key: str, compute_value: Callable[[], Value]) -> Value:
        """Computes the value once, also among concurrent processes."""
        name = self.name + "-priced" * self.is_unmet_heat_priced
        directory = self.cache_directory / f"{name}-v{CACHE_VERSION}-seed{self.seed}-sites{self.site_count}"
        directory.mkdir(parents=True, exist_ok=True)
        path = directory / f"{key}.pickle"
        with path.with_suffix(".lock").open("w") as lock:
            os.lockf(lock.fileno(), os.F_LOCK, 0)
            if not path.exists():
                path.with_suffix(".partial").write_bytes(pickle.dumps(compute_value()))
                path.with_suffix(".partial").rename(path)
        value: Value = pickle.loads(path.read_bytes())
        return value
