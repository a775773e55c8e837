"""What goes wrong at a plant during the year. Every controller that is compared meets the same scenario."""

from dataclasses import dataclass, replace
from datetime import UTC, datetime
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float64]

DAYS_PER_YEAR = 365
FAULT_KINDS = (
    "none",
    "pump-loss",
    "cold-spell",
    "new-boiler",
    "fuel-price",
    "customer-event",
    "stuck-sensor",
    "noisy-stuck-sensor",
    "stuck-meter",
    "noisy-stuck-meter",
    "coarse-sensors",
)
EQUIPMENT_KINDS = ("pump-loss", "new-boiler")
PERMANENT_KINDS = (*EQUIPMENT_KINDS, "fuel-price", "coarse-sensors")
PUMP_SPEED_AFTER_LOSS = 0.8
PUMP_REACTION_DAYS = 5
STATIC_PRESSURE = 0.5  # bar
COLD_SPELL_DAY_OF_YEAR = 32
# Each price lasts this many days. Its logarithm keeps a part of the previous one, and gets a normal innovation.
PRICE_DAY_COUNTS = (3, 30)
PRICE_RETENTION, PRICE_DEVIATION = 0.8, 0.12
CUSTOMER_EVENT_COUNT = 2
CUSTOMER_EVENT_DAY_COUNTS = (3, 14)
CUSTOMER_EVENT_RISES = (3.0, 8.0)  # K


@dataclass(frozen=True)
class Disturbance:
    """The physical state of a scenario on one day."""

    pressure_factor: float = 1.0
    pressure_compensation: float = 1.0
    fuel_price_factor: float = 1.0
    has_new_boiler: bool = False
    is_cold_spell: bool = False
    # Customers need this much hotter water, in K. The operator knows it, and no log shows it.
    customer_temperature_rise: float = 0.0

    def compute_delivered_pressure(self, setpoint: float) -> float:
        return STATIC_PRESSURE + self.pressure_factor * (setpoint - STATIC_PRESSURE)

    def add_operator_reaction(self, supply: float, pressure: float) -> tuple[float, float]:
        pressure += (self.pressure_compensation - 1) * (pressure - STATIC_PRESSURE)
        return supply + self.customer_temperature_rise, pressure


@dataclass(frozen=True)
class Scenario:
    kind: str
    start_day: int
    day_count: int
    seed: int
    # Without changing prices and customer events, apart from those of `kind`.
    is_steady: bool = False

    @cached_property
    def daily_variations(self) -> list[tuple[float, float]]:
        """Returns each day's price factor and customer temperature rise."""
        random = np.random.default_rng([self.seed, 2])
        log_prices, rises = [0.0] * int(random.integers(*PRICE_DAY_COUNTS)), np.zeros(DAYS_PER_YEAR)
        while len(log_prices) < DAYS_PER_YEAR:
            log_price = PRICE_RETENTION * log_prices[-1] + random.normal(0, PRICE_DEVIATION)
            log_prices += [log_price] * int(random.integers(*PRICE_DAY_COUNTS))
        for day in random.integers(DAYS_PER_YEAR, size=CUSTOMER_EVENT_COUNT):
            rises[day : day + random.integers(*CUSTOMER_EVENT_DAY_COUNTS)] = random.uniform(*CUSTOMER_EVENT_RISES)
        return list(zip(np.exp(log_prices).tolist(), rises.tolist(), strict=False))

    def is_active(self, day: int) -> bool:
        return day >= self.start_day and (self.kind in PERMANENT_KINDS or day < self.start_day + self.day_count)

    def get_disturbance(self, day: int, reacts_at_once: bool) -> Disturbance:
        fault = self.get_fault_disturbance(day, reacts_at_once)
        price_factor, rise = (1.0, 0.0) if self.is_steady else self.daily_variations[day]
        return replace(
            fault,
            fuel_price_factor=price_factor * fault.fuel_price_factor,
            customer_temperature_rise=max(rise, fault.customer_temperature_rise),
        )

    def get_fault_disturbance(self, day: int, reacts_at_once: bool) -> Disturbance:
        match self.kind if self.is_active(day) else "none":
            case "pump-loss":
                factor = PUMP_SPEED_AFTER_LOSS**2
                has_reacted = reacts_at_once or day >= self.start_day + PUMP_REACTION_DAYS
                return Disturbance(pressure_factor=factor, pressure_compensation=1 / factor if has_reacted else 1.0)
            case "cold-spell":
                return Disturbance(is_cold_spell=True)
            case "new-boiler":
                return Disturbance(has_new_boiler=True)
            case "fuel-price":
                return Disturbance(fuel_price_factor=(1.6, 1.6, 0.6)[self.seed % 3])
            case "customer-event":
                return Disturbance(customer_temperature_rise=6.0 + self.seed % 5)
        return Disturbance()

    def adjust_outdoor(self, outdoor: Array) -> Array:
        """A cold spell holds a year's temperatures `outdoor` about 3 K below their minimum for five days."""
        if self.kind != "cold-spell":
            return outdoor
        days = np.linspace(0, DAYS_PER_YEAR, len(outdoor), endpoint=False).reshape(outdoor.shape) - self.start_day
        weights = np.interp(days, [0, 2, 7, 9], [0, 1, 1, 0])
        return np.asarray(outdoor - weights * (np.average(outdoor, weights=weights) - outdoor.min() + 3))

    def get_next_year(self) -> "Scenario":
        """Only the permanent kinds remain."""
        return replace(self, kind=self.kind if self.kind in PERMANENT_KINDS else "none", start_day=-DAYS_PER_YEAR)


def draw_scenario(faults: str, seed: int, site_index: int, start_unix_seconds: int, start_day: int | None) -> Scenario:
    """`faults` is a kind, or "mixed", which gives every 12 plants each kind once and "none" twice."""
    if faults == "mixed":
        group_index, rank = divmod(site_index, len(FAULT_KINDS) + 1)
        faults = str(np.random.default_rng([seed, group_index]).permutation(["none", *FAULT_KINDS])[rank])
    random = np.random.default_rng([seed, site_index, 1])
    day, day_count, scenario_seed = random.integers([30, 28, 0], [300, 57, 2**31]).tolist()
    if faults == "cold-spell":
        day = COLD_SPELL_DAY_OF_YEAR - datetime.fromtimestamp(start_unix_seconds, UTC).timetuple().tm_yday
        day, day_count = min(day % DAYS_PER_YEAR, DAYS_PER_YEAR - 9), 9
    return Scenario(faults, day if start_day is None else start_day, day_count, scenario_seed)
