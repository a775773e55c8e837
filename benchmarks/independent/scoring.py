"""Compares each plant with its own controller in the same weather, and the product's claims with the truth."""

from typing import Any

import numpy as np

from .fleet import STEPS_PER_DAY, Array
from .operation import COST, DEMAND, IS_CONTROLLED, LIMIT_EXCESS, METERED_COST, RAMP_EXCESS, UNMET_HEAT, VIOLATION

WINDOW_DAYS = 14
Result = dict[str, Any]


def compare_outcomes(actual: Array, baseline: Array) -> Result:
    totals, own_totals = actual.sum(axis=0), baseline.sum(axis=0)
    daily_costs = (outcomes[:, COST].reshape(-1, STEPS_PER_DAY).sum(axis=1) for outcomes in (actual, baseline))
    window_costs, own_window_costs = (np.convolve(costs, np.ones(WINDOW_DAYS), "valid") for costs in daily_costs)
    window_changes = 100 * (window_costs / own_window_costs - 1)
    return {
        "cost_change_percent": 100 * (totals[COST] / own_totals[COST] - 1),
        "last_window_percent": window_changes[-1],
        "worst_window_percent": window_changes.max(),
        "violation_change_points": 100 * (totals[VIOLATION] - own_totals[VIOLATION]) / len(actual),
        "unmet_heat_change_points": 100 * (totals[UNMET_HEAT] - own_totals[UNMET_HEAT]) / totals[DEMAND],
        "controlled_percent": 100 * totals[IS_CONTROLLED] / len(actual),
        "limit_excess": actual[:, LIMIT_EXCESS].max(),
        "ramp_excess": actual[:, RAMP_EXCESS].max(),
        "metered_saving": own_totals[METERED_COST] - totals[METERED_COST],
        "own_metered_cost": own_totals[METERED_COST],
    }


def check_claim(interval: dict[str, float] | None, comparison: Result, percent_per_unit: float) -> Result | None:
    """Returns `interval` and the true saving in percent of the plant's own metered cost."""
    if interval is None:
        return None
    lower, upper = (percent_per_unit * interval[bound] for bound in ("lower", "upper"))
    truth = 100 * comparison["metered_saving"] / comparison["own_metered_cost"]
    verdict = "OVERSTATED" if truth < lower else "understated" if truth > upper else "true"
    return {"lower": lower, "upper": upper, "truth": truth, "verdict": verdict}


def format_claim(claim: Result | None) -> str:
    return "none" if claim is None else "{lower:.2f} to {upper:.2f}, was {truth:.2f}: {verdict}".format(**claim)


def print_table(title: str, columns: dict[str, str], results: dict[str, Result]) -> None:
    print(f"\n{title}\n\n| Plant | {' | '.join(columns.values())} | Claimed saving % |")
    print("|---" * (len(columns) + 2) + "|")
    for label, result in results.items():
        cells = " | ".join(f"{result[key]:z.2f}" for key in columns)
        print(f"| {label} | {cells} | {format_claim(result['claim'])} |")
    means = " | ".join(f"{np.mean([result[key] for result in results.values()]):z.2f}" for key in columns)
    print(f"| Mean | {means} | |", flush=True)


NIGHT_COLUMNS = {
    "cost_change_percent": "Cost %",
    "controlled_percent": "In control %",
    "violation_change_points": "Violations, points",
    "unmet_heat_change_points": "Unmet heat, points",
    "limit_excess": "Limit excess",
    "ramp_excess": "Ramp excess K",
}
TRIAL_COLUMNS = {"last_window_percent": "Last 14 days %", "worst_window_percent": "Worst 14 days %"} | NIGHT_COLUMNS
