"""The controllers that a policy is compared with: the best operator's margins, and tuned curves."""

import numpy as np

from .network import FloatArray
from .plant import (
    COST_INDEX,
    DEMAND_INDEX,
    LOG_END,
    UNMET_HEAT_INDEX,
    Plant,
    compute_operator_setpoints,
    design_curves,
    evaluate_curves,
    find_violations,
    sample_conditions,
    simulate_schedule,
)

DAY_COUNT = 365
EVALUATION_STREAM, TUNING_STREAM = 1, 2
Metrics = dict[str, float]


def compare_rows(rows: FloatArray, operator_rows: FloatArray) -> Metrics:
    """Return the changes from `operator_rows` to `rows`, which must share their conditions."""
    totals, operator_totals = rows.sum(axis=0), operator_rows.sum(axis=0)
    return {
        "cost_change_percent": 100 * (totals[COST_INDEX] / operator_totals[COST_INDEX] - 1),
        "violation_change_points": 100 * (find_violations(rows) - find_violations(operator_rows)).mean(),
        "unmet_heat_change_points": 100 * (totals - operator_totals)[UNMET_HEAT_INDEX] / totals[DEMAND_INDEX],
    }


def tune_curves(plant: Plant, table: FloatArray) -> FloatArray:
    """Minimize the cost of a separate year by coordinate descent on both curves, at the operator's violation rate."""
    conditions = sample_conditions(plant, LOG_END, DAY_COUNT, TUNING_STREAM)
    operator_rows = simulate_schedule(plant, table, conditions, compute_operator_setpoints(plant, table, conditions))

    def compute_loss(curves: FloatArray) -> float:
        rows = simulate_schedule(plant, table, conditions, evaluate_curves(curves, conditions))
        metrics = compare_rows(rows, operator_rows)
        penalty = 2 * max(0, metrics["violation_change_points"]) + 20 * max(0, metrics["unmet_heat_change_points"])
        return metrics["cost_change_percent"] + penalty

    best_curves = design_curves(plant, table) + [3.0, 0.5]
    best_loss = compute_loss(best_curves)
    for scale in (4.0, 2.0, 1.0, 0.5):
        for knot_index in range(len(best_curves)):
            for move in ((-1, 0), (1, 0), (0, -0.1), (0, 0.1), (-1, 0.15), (1, -0.1)):
                candidate = best_curves.copy()
                candidate[knot_index] += scale * np.array(move)
                loss = compute_loss(candidate)
                if loss < best_loss - 0.002:
                    best_curves, best_loss = candidate, loss
    return np.asarray(best_curves)


def find_best_margins(plants: list[Plant]) -> list[float]:
    best_plant = min(plants, key=lambda plant: plant.temperature_margin + plant.pressure_margin)
    return [best_plant.temperature_margin, best_plant.pressure_margin]
