"""Prints the table of the runs in the given directories. README.md defines its columns."""

import argparse
import json
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import get_args

import numpy as np

from .scenarios import Array
from .workload import STEPS_PER_DAY, Columns, Controller, Table

WINDOW_DAYS = 14
MIN_CAUSE_PERCENT = 0.5
LOSS_PAUSE_STATUS = "baseline: the loss budget is spent"
# A plant is undersupplied if the unmet share of its demand rises by more than this.
UNDERSUPPLY_POINTS = 0.1
# A plant exceeds the harm bounds if any of these metrics is above its value.
HARM_BOUNDS = {"change": 0.0, "worst_window": 3.0, "violation_rise": 0.2}
GROUPINGS: dict[str, Callable[[Table, Table], list[str]]] = {
    "workload": lambda run, plant: [run["workload"]],
    "seed": lambda run, plant: [f"{run['workload']} {run['seed']}"],
    "fault": lambda run, plant: [plant["scenario"]["kind"]],
    "trait": lambda run, plant: plant["traits"],
    "plant": lambda run, plant: [f"{run['workload']} {run['seed']} {describe_plant(plant)}"],
}


def describe_plant(plant: Table) -> str:
    scenario = plant["scenario"]
    fault = " ".join(filter(None, [scenario["kind"], scenario["column"], f"day {scenario['start_day']}"]))
    return f"{plant['index']:02} ({', '.join(plant['traits'] + [fault] * (scenario['kind'] != 'none'))})"


def select_ceiling_costs(daily: Columns) -> Array:
    """The ceiling controllers are tuned on intact plants, so an operator replaces them in a fortnight that it wins."""
    costs = np.array([daily[f"{controller}_cost"] for controller in get_args(Controller)])
    fortnights = np.split(costs, range(WINDOW_DAYS, costs.shape[1], WINDOW_DAYS), axis=1)
    return np.concatenate([fortnight[fortnight.sum(axis=1).argmin()] for fortnight in fortnights])


def compute_metrics(series: Table) -> dict[str, float]:
    """Compares one plant's daily `series` with its own operator's. Changes of cost are in percent."""
    daily = {name: np.array(values) for name, values in series.items() if name != "statuses"}
    if "ceiling_cost" in daily:
        daily["ceiling_cost"] = select_ceiling_costs(daily)
    own_cost, day_count = daily["own_cost"], len(daily["cost"])
    window_days = min(WINDOW_DAYS, day_count)
    window_losses = np.convolve(daily["cost"] - own_cost, np.ones(window_days), "valid")
    metrics = {
        "worst_window": 100 * window_losses.max() / (window_days * own_cost.mean()),
        "violation_rise": 100 * (daily["violation"] - daily["own_violation"]).mean() / STEPS_PER_DAY,
        "unmet_rise": 100 * (daily["unmet_heat"] - daily["own_unmet_heat"]).sum() / daily["demand"].sum(),
        "acted": 100 * daily["acted"].mean() / STEPS_PER_DAY,
    }
    periods = {"": slice(None), "_first": slice((day_count + 1) // 2), "_second": slice(day_count // 2, None)}
    periods |= {
        f"_quarter{index}": slice(index * day_count // 4, -(-(index + 1) * day_count // 4)) for index in range(4)
    }
    for prefix in ("", "best_", "ceiling_"):
        for suffix, days in periods.items():
            if f"{prefix}cost" in daily:
                metrics[f"{prefix}change{suffix}"] = 100 * (
                    daily[f"{prefix}cost"][days].sum() / own_cost[days].sum() - 1
                )
    return metrics


def summarize_plants(plants: list[Table]) -> dict[str, str]:
    """Returns the cells of one row. Each plant has the same weight, whatever its size."""
    rows = [compute_metrics(plant["daily"]) for plant in plants]
    metrics = {name: np.array([row[name] for row in rows]) for name in rows[0]}
    means = {name: values.mean() for name, values in metrics.items()}
    supplied_changes = metrics["change"][metrics["unmet_rise"] <= UNDERSUPPLY_POINTS]
    suffixes = ["", "_second", *(f"_quarter{index}" for index in range(4))]
    shares = [means[f"change{suffix}"] / means[f"ceiling_change{suffix}"] for suffix in suffixes]
    harmed_count = sum(any(row[name] > bound for name, bound in HARM_BOUNDS.items()) for row in rows)
    cells = {
        "Cost %": "{change:+z.2f}".format(**means),
        "Halves": "{change_first:+z.1f}, {change_second:+z.1f}".format(**means),
        "Best operator": "{best_change:+z.1f} ({best_change_second:+z.1f})".format(**means),
        "Ceiling": "{ceiling_change:+z.1f} ({ceiling_change_second:+z.1f})".format(**means),
        "Share": "{:z.0%} ({:z.0%})".format(*shares[:2]),
        "Quarters": " ".join(f"{share:z.0%}" for share in shares[2:]),
        "Worst plant": f"{metrics['change'].max():+z.2f}",
        "Worst 14 days": f"{metrics['worst_window'].max():+z.1f}",
        "Violations": f"{metrics['violation_rise'].max():+z.2f}",
        "Unmet heat": f"{metrics['unmet_rise'].max():+z.2f}",
        "Over bounds": f"{harmed_count}/{len(rows)}",
        "Supplied": f"{supplied_changes.mean():+z.2f} ({len(supplied_changes)})" if len(supplied_changes) else "none",
        "Acted": f"{means['acted']:.0f}%",
    }
    paused_percents = [
        100 * np.mean([statuses.get(LOSS_PAUSE_STATUS, 0) for statuses in plant["daily"]["statuses"]]) / STEPS_PER_DAY
        for plant in plants
    ]
    cells["Paused"] = f"{np.mean(paused_percents):.1f}% ({max(paused_percents):.0f}%)"
    if files := [compute_metrics(plant["file_daily"]) for plant in plants if "file_daily" in plant]:
        changes = [row["change"] for row in files]
        violation_rise = max(row["violation_rise"] for row in files)
        cells["Final files"] = f"{np.mean(changes):+z.2f}, {max(changes):+z.2f}, {violation_rise:+z.2f}"
    return cells


def format_report(runs: list[Table], groupings: list[str]) -> str:
    rows = []
    for grouping in groupings:
        groups = defaultdict(list)
        for run in runs:
            for plant in run["plants"]:
                for label in GROUPINGS[grouping](run, plant):
                    groups[label].append(plant)
        rows += [{"": label} | summarize_plants(groups[label]) for label in sorted(groups)]
    widths = {name: max(len(name), *(len(row.get(name, "")) for row in rows)) for name in max(rows, key=len)}
    rows[:0] = [{name: name for name in widths}, {name: "-" * width for name, width in widths.items()}]
    lines = [" | ".join(row.get(name, "").ljust(width) for name, width in widths.items()) for row in rows]
    plants, nights = ([item for run in runs for item in run[key]] for key in ("plants", "nights"))
    simulator, advise = (np.mean([plant["cpu_seconds"][key] for plant in plants]) for key in ("simulator", "advise"))
    return "".join(f"| {line} |\n" for line in lines) + (
        f"\n{sum(night['exit_status'] != 0 for night in nights)} of {len(nights)} nights failed. "
        f"CPU seconds per plant: {simulator:.1f} in the simulator, {advise:.1f} in `advise`."
    )


def format_causes(runs: list[Table]) -> str:
    """Lists each workload's reasons for giving no advice, and the bounds of its offsets, in percent of all steps."""
    counts: defaultdict[str, Counter[str]] = defaultdict(Counter)
    step_counts: Counter[str] = Counter()
    for run in runs:
        for plant in run["plants"]:
            for day_counts in (*plant["daily"]["statuses"], plant.get("bound_counts", {})):
                counts[run["workload"]].update(day_counts)
            step_counts[run["workload"]] += STEPS_PER_DAY * len(plant["daily"]["statuses"])
    return "\n".join(
        f"{workload} {percent:4.1f} {cause}"
        for workload, causes in counts.items()
        for cause, count in causes.most_common()
        if (percent := 100 * count / step_counts[workload]) >= MIN_CAUSE_PERCENT
    )


def print_report(runs: list[Table], options: argparse.Namespace) -> None:
    print(format_report(runs, options.by))
    if options.causes:
        print(format_causes(runs))


def add_report_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--causes", action="store_true", help="also list what withheld or bounded the advice")
    parser.add_argument("--by", nargs="+", choices=GROUPINGS, default=["workload"], help="the table's rows")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directories", nargs="+", type=Path)
    add_report_options(parser)
    options = parser.parse_args()
    paths = [path for directory in options.directories for path in sorted(directory.rglob("result.json"))]
    if not paths:
        parser.error(f"no result.json in {', '.join(map(str, options.directories))}")
    print_report([json.loads(path.read_text()) for path in paths], options)


if __name__ == "__main__":
    main()
