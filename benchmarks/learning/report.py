"""Formats the suite's results as Markdown tables."""

import json
from pathlib import Path
from statistics import mean
from typing import Any

from .experiments import PROBLEMS, UNLIKE_FLEETS, VARIANTS

Result = dict[str, Any]
HEADER = """\
Normalized scores are 0 at the best operator and 100 at the oracle policy; a task without one shows the percent gained.
Shared: with each site's context on a generated fleet. Loss: the fall from the same fleet without its faulty sites'
logs, in the same points. A cell with brackets has the mean and the range over the seeds.

| Problem | Variant | Seeds \
| Shared | No context | Adapted | Single site | First night | Loss | Faulty flagged | Honest flagged | GB |
|---|---|---|---|---|---|---|---|---|---|---|---|"""
UNLIKE_HEADER = """
Changes against the plants' own operators, as means over the plants: cost in percent, and violations in points.

| Problem | Variant | Seeds \
| Shared: score | Cost | Violations | Adapted: score | Cost | Violations | Worst plant | Honest flagged |
|---|---|---|---|---|---|---|---|---|---|---|"""


def load_results(output_directory: Path, problem: str, variant: str) -> dict[str, Result]:
    return {path.stem: json.loads(path.read_text()) for path in (output_directory / problem / variant).glob("*.json")}


def normalize_score(score: float, result: Result) -> float:
    baseline = result["best_operator"]
    scale = abs(baseline) if result["ceiling"] is None else result["ceiling"] - baseline
    return float(100 * (score - baseline) / scale)


def format_values(values: list[float], digit_count: int = 0) -> str:
    if not values:
        return ""
    center, low, high = (f"{function(values):z.{digit_count}f}" for function in (mean, min, max))
    return center if len(values) == 1 else f"{center} ({low} to {high})"


def list_cells(results: dict[str, Result], clean_results: dict[str, Result]) -> list[str]:
    runs = list(results.values())
    pairs = [(results[seed], clean) for seed, clean in clean_results.items() if seed in results]
    faulty_count = sum(run["faulty_sites"] for run in runs)
    honest_count = sum(len(run["sites"]) for run in runs) - faulty_count
    return [
        str(len(runs)),
        *(
            format_values([normalize_score(run[key], run) for run in runs if run[key] is not None])
            for key in ("score", "context_free_score", "site_scaled_score", "best_single_site")
        ),
        format_values([normalize_score(run["night_scores"][0], run) for run in runs if len(run["night_scores"]) > 1]),
        format_values(
            [normalize_score(clean["score"], clean) - normalize_score(run["score"], clean) for run, clean in pairs]
        ),
        f"{sum(run['flagged_faulty_sites'] for run in runs)}/{faulty_count}" if faulty_count else "",
        f"{sum(run['flagged_other_sites'] for run in runs)}/{honest_count}",
        f"{max(run['max_memory_bytes'] for run in runs) / 1e9:.1f}",
    ]


def list_unlike_cells(runs: list[Result]) -> list[str]:
    def list_cost_changes(run: Result, policy: str) -> list[float]:
        pairs = zip(run["controllers"][policy], run["controllers"]["own"], strict=True)
        return [100 * (actual[0] / own[0] - 1) for actual, own in pairs]

    def compute_violation_change(run: Result, policy: str) -> float:
        pairs = zip(run["controllers"][policy], run["controllers"]["own"], strict=True)
        return float(mean(actual[1] - own[1] for actual, own in pairs))

    def compute_score(run: Result, policy: str) -> float:
        actual, best, ceiling = (mean(list_cost_changes(run, name)) for name in (policy, "best", "ceiling"))
        return 100 * (actual - best) / (ceiling - best)

    columns = []
    for policy in ("shared", "adapted"):
        columns.append([compute_score(run, policy) for run in runs])
        columns.append([mean(list_cost_changes(run, policy)) for run in runs])
        columns.append([compute_violation_change(run, policy) for run in runs])
    columns.append([max(list_cost_changes(run, "adapted")) for run in runs])
    flags = f"{sum(run['flagged_other_sites'] for run in runs)}/{sum(len(run['sites']) for run in runs)}"
    return [str(len(runs)), *(format_values(column, 1) for column in columns), flags]


def format_tables(output_directory: Path) -> str:
    lines, unlike_lines = [HEADER], [UNLIKE_HEADER]
    for problem in PROBLEMS:
        for variant in VARIANTS:
            if not (results := load_results(output_directory, problem, variant)):
                continue
            if problem in UNLIKE_FLEETS:
                table, cells = unlike_lines, list_unlike_cells(list(results.values()))
            else:
                # The honest sites are the same under both kinds of meter.
                clean_problem = problem.replace("mild-meter", "wrong-meter")
                clean_results = load_results(output_directory, clean_problem, "no-check-honest-only")
                table, cells = lines, list_cells(results, clean_results)
            table.append(f"| {' | '.join([problem, variant, *cells])} |")
    return "\n".join(lines + unlike_lines)
