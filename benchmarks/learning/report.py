"""Formats the suite's results as one table."""

import json
from pathlib import Path
from statistics import mean
from typing import Any

from experiments import PROBLEMS, SCENARIOS, VARIANTS

Result = dict[str, Any]
HEADER = """\
Normalized scores are 0 at the best operator and 100 at the oracle policy; a task without one shows the percent gained.
Decline: the run's best normalized score minus its last. Loss: the fall from the same fleet without poor or faulty
sites, in the same points. A cell with brackets has the mean and the range over the seeds.

| Problem | Variant | Seeds | Normalized score | Best single site | Decline | Loss | Faulty flagged | Honest flagged |
|---|---|---|---|---|---|---|---|---|"""


def load_results(output_directory: Path, problem: str, variant: str) -> dict[str, Result]:
    return {path.stem: json.loads(path.read_text()) for path in (output_directory / problem / variant).glob("*.json")}


def normalize_score(score: float, result: Result) -> float:
    baseline = result["best_operator"]
    scale = abs(baseline) if result["ceiling"] is None else result["ceiling"] - baseline
    return float(100 * (score - baseline) / scale)


def format_values(values: list[float]) -> str:
    if len(values) < 2:
        return "".join(str(round(value)) for value in values)
    return f"{round(mean(values))} ({round(min(values))} to {round(max(values))})"


def list_cells(results: dict[str, Result], clean_results: dict[str, Result]) -> list[str]:
    runs = list(results.values())
    pairs = [(results[seed], clean) for seed, clean in clean_results.items() if seed in results]
    faulty_count = sum(run["faulty_sites"] for run in runs)
    honest_count = sum(len(run["sites"]) for run in runs) - faulty_count
    return [
        str(len(runs)),
        format_values([normalize_score(run["score"], run) for run in runs]),
        format_values([normalize_score(run["best_single_site"], run) for run in runs if run["best_single_site"]]),
        format_values(
            [normalize_score(max(run["curve"]), run) - normalize_score(run["last_score"], run) for run in runs]
        ),
        format_values(
            [normalize_score(clean["score"], clean) - normalize_score(run["score"], clean) for run, clean in pairs]
        ),
        f"{sum(run['flagged_faulty_sites'] for run in runs)}/{faulty_count}" if faulty_count else "",
        f"{sum(run['flagged_other_sites'] for run in runs)}/{honest_count}",
    ]


def format_table(output_directory: Path) -> str:
    lines = [HEADER]
    for problem in PROBLEMS:
        scenario, _, site_count = problem.removeprefix("dominant-").rpartition("-")
        for variant in VARIANTS:
            if results := load_results(output_directory, problem, variant):
                clean_results = load_results(output_directory, f"no-poor-{site_count}", variant)
                cells = list_cells(results, clean_results if scenario in SCENARIOS[1:] else {})
                lines.append(f"| {' | '.join([problem, variant, *cells])} |")
    return "\n".join(lines)
