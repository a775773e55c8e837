"""What the workloads that use the district heating template share."""

import numpy as np

from ..workload import STEPS_PER_HOUR, Columns, Table

UNMET_HEAT_PRICE = 150.0  # EUR per MWh, as in the alliance workload
# No setpoint gives a heat source a higher efficiency than these supply and return temperatures.
IDEAL_TEMPERATURES = (60.0, 30.0)
NEW_BOILER_EFFICIENCY_FACTOR = 1.08
MAX_HEAT_LOSS_ERROR = 0.3
HOURS_PER_YEAR = 8760


def adapt_template(template: Table) -> Table:
    """Makes `fuel_price` an ordinary column, since the plants log it."""
    fuel_price = next(variable for variable in template["inputs"] if variable["name"] == "fuel_price")
    for key in ("expression", "per_site"):
        fuel_price.pop(key, None)
    return template


def add_unmet_heat_cost(task: Table) -> Table:
    """Only this task reads `unmet_power`, which is the previous step's in MW."""
    variable = {"name": "unmet_power", "min": 0, "max": 1e4, "unit": "MW"}
    expression = f"{task['reward']['expression']} - {UNMET_HEAT_PRICE} * step_hours * next(unmet_power)"
    return task | {"inputs": [*task["inputs"], variable], "reward": {"expression": expression}}


def create_config(
    seed: int,
    time_zone: str,
    electricity_price: float,
    mean_heat_loss: float,
    design_flow: float,
    history: Columns,
    limits: Table,
) -> Table:
    """The plant's engineer misjudges `mean_heat_loss`, which is in MW. `design_flow` is in m3/h."""
    error = np.random.default_rng(seed).uniform(-MAX_HEAT_LOSS_ERROR, MAX_HEAT_LOSS_ERROR)
    annual_heat_loss = round(HOURS_PER_YEAR * mean_heat_loss * (1 + error))
    pump_capacity = round(max(1.1 * design_flow, float(np.nanmax(history["flow"]))))
    return {
        "format": {"time_zone": time_zone},
        "constants": {"electricity_price": electricity_price, "annual_heat_loss": annual_heat_loss},
        "limits": limits | {"network_flow": {"max": pump_capacity}},
    }


def compute_avoidable_cost(
    total_cost: float, ideal_heat_price: float, useful_power: float, unmet_power: float
) -> float:
    """`useful_power` is the heat output minus the pipes' loss, in MW: what is delivered or stored in the water."""
    return total_cost + (UNMET_HEAT_PRICE * unmet_power - ideal_heat_price * useful_power) / STEPS_PER_HOUR
