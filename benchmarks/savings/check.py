"""Compares `pessimist savings` with the truth in the results of `python -m benchmarks.year --record-savings`.

Savings and errors are in percent of the period's cost under the plant's own operator. A fleet's are means of its
plants' percentages, pooled by `savings --summary`.
"""

import argparse
import json
import subprocess
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import numpy as np

MIN_MONTH_DAY_COUNT = 20
BOUNDS = ("mean", "lower", "upper")
# The true saving followed by the measured `BOUNDS`.
Comparison = list[float]


def compare_fleet(binary: Path, plants: list[dict[str, Any]]) -> Iterator[tuple[str, Comparison]]:
    sites, true_percents = [], []
    for plant in plants:
        total = plant["savings"]["measured_savings"]
        if total is None:
            continue
        own_costs = np.array(plant["daily"]["own_task_cost"])
        true_savings = own_costs - plant["daily"]["task_cost"]
        times = plant["start_unix_seconds"] + 86_400 * np.arange(len(own_costs)) + 43_200
        months = times.astype("datetime64[s]").astype("datetime64[M]").astype(str)
        periods = [("trial", total, months != "")] + [
            ("month", month, months == month["month"])
            for month in plant["savings"].get("months", [])
            if month["trial_days"] >= MIN_MONTH_DAY_COUNT
        ]
        for kind, savings, is_selected in periods:
            amounts = [true_savings[is_selected].sum(), *(savings["total"][bound] for bound in BOUNDS)]
            yield kind, [100 * amount / own_costs[is_selected].sum() for amount in amounts]
        sites.append({"id": plant["id"], "measured_savings": total})
        true_percents.append(true_savings.sum() * total["percent"]["mean"] / total["total"]["mean"])
    command = [str(binary), "savings", "--json", "--summary", "/dev/stdin"]
    pooled = json.loads(subprocess.check_output(command, input=json.dumps({"sites": sites}), text=True))
    if pooled["measured_savings"]:
        yield "fleet", [np.mean(true_percents), *(pooled["measured_savings"]["percent"][bound] for bound in BOUNDS)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, nargs="?", default="target/year")
    parser.add_argument("--pessimist", type=Path, default="target/release/pessimist")
    options = parser.parse_args()
    groups = defaultdict(list)
    for path in sorted(options.directory.glob("*/result.json")):
        result = json.loads(path.read_text())
        for kind, comparison in compare_fleet(options.pessimist, result["plants"]):
            groups[result["workload"], kind].append(comparison)
    print("| Workload | Period | True saving | Mean error | RMS error | Median radius | Contain the truth |")
    print("|---" * 7 + "|")
    for (workload, kind), comparisons in groups.items():
        truth, mean, lower, upper = np.array(comparisons).T
        errors, covered_count = mean - truth, np.sum((lower <= truth) & (truth <= upper))
        bias = f"{errors.mean():+.2f} ± {errors.std() / len(errors) ** 0.5:.2f}"
        print(
            f"| {workload} | {kind} | {truth.mean():.2f} | {bias} | {np.mean(errors**2) ** 0.5:.2f} "
            f"| {np.median(upper - lower) / 2:.2f} | {covered_count} of {len(errors)} |"
        )


if __name__ == "__main__":
    main()
