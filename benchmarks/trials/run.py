"""Measures trials on the field form, for the cases that the year benchmark lacks.

Each seed starts in another season. Results are cached in --output, so several machines can share the runs with --shard.
"""

import argparse
import json
import os
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean, median
from typing import Any

Plant = dict[str, Any]
# For each case: the number of days, and the flags of `compare`.
CASES = {
    "ordinary": (60, ""),
    "no-variation": (90, "--without=manual-steps,reactions"),
    "ignored": (60, "--trial-compliance=none"),
    "human": (60, "--trial-compliance=human"),
}


def build_command(arguments: argparse.Namespace, case: str, seed: int) -> list[str]:
    day_count, flags = CASES[case]
    flags += f" --seed={seed} --sites={arguments.sites} --rounds={arguments.rounds} --scale=0.25"
    flags += f" --trial-days={day_count} --trial-start-day={seed % 5 * 73}"
    flags += f" --trial-night-interval={arguments.night_interval}"
    return [arguments.binary, "compare", "--form=field", "--json", *flags.split()]


def run_command(path: Path, command: list[str]) -> None:
    if not path.exists():
        with path.with_suffix(".log").open("w") as log:
            result = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, text=True)
        if result.returncode == 0:
            path.write_text(result.stdout.splitlines()[-1])
        else:
            print(f"{path.stem} exited with {result.returncode}; see {log.name}", file=sys.stderr)


def load_plants(path: Path) -> list[Plant]:
    result = json.loads(path.read_text())
    plants: list[Plant] = result["trial"]["plants"]
    for plant, site in zip(plants, result["sites"], strict=True):
        plant["file_cost_change_percent"] = site["cost_change_percent"]
    return plants


def summarize_runs(runs: list[list[Plant]], day_count: int) -> str:
    plants = [plant for run in runs for plant in run]

    def list_changes(prefix: str, selection: list[Plant] = plants) -> list[float]:
        return [plant[f"{prefix}cost_change_percent"] or 0.0 for plant in selection]

    fractions = [mean(list_changes("", run)) / mean(list_changes("ceiling_", run)) for run in runs]
    half_days = [plant["days_to_half_saving"] for plant in plants if plant["is_stale"]]
    looks = [plant["daily_savings"] for plant in plants if plant["daily_savings"]]
    contains = [[interval["lower"] <= truth <= interval["upper"] for truth, interval in days] for days in looks]
    violations = [plant["violation_change_points"] for plant in plants]
    fortnights = list_changes("worst_fortnight_")
    lines = [
        f"{len(runs)} runs, {len(plants)} plants",
        f"final cost {mean(list_changes('')):+.1f}%, of the ceiling's {', '.join(f'{x:.0%}' for x in fractions)}",
        f"best operator {mean(list_changes('best_operator_')):+.1f}%, ceiling {mean(list_changes('ceiling_')):+.1f}%",
        f"worst plant {max(list_changes('')):+.1f}%, {sum(change > 0 for change in list_changes(''))} plants worse",
        f"policy files alone {mean(list_changes('file_')):+.1f}%, worst plant {max(list_changes('file_')):+.1f}%",
        f"last 14 days as run {mean(list_changes('last_fortnight_')):+.1f}%",
        f"worst 14 days {max(fortnights):+.1f}%, {sum(change > 2 for change in fortnights)} plants above 2%",
        f"violations {max(violations):+.2f} points, {sum(points > 0.2 for points in violations)} plants above 0.2",
        f"stale plants have half their saving after a median of "
        f"{median(day_count if days is None else days for days in half_days)} days, {half_days.count(None)} never",
        f"of {len(looks)} intervals, {sum(days[-1] for days in contains)} contain the truth at the end, "
        f"{sum(map(all, contains))} at every look",
        f"{sum(any(interval['lower'] > 0 for _, interval in days) for days in looks)} plants are told that they save",
    ]
    return "\n    ".join(lines)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=os.path.abspath, default="target/release/pessimist")
    parser.add_argument("--output", type=Path, default=Path("target/trials"))
    parser.add_argument("--cases", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--seeds", nargs="+", type=int, default=range(300, 305))
    for name, default in {"sites": 12, "rounds": 12, "night-interval": 20, "jobs": 2}.items():
        parser.add_argument(f"--{name}", type=int, default=default)
    parser.add_argument("--shard", nargs=2, type=int, default=[0, 1], metavar=("INDEX", "COUNT"))
    arguments = parser.parse_args()
    arguments.output.mkdir(parents=True, exist_ok=True)
    jobs = [
        (arguments.output / f"{case}-{seed}.json", build_command(arguments, case, seed))
        for case in arguments.cases
        for seed in arguments.seeds
    ]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        list(executor.map(lambda job: run_command(*job), jobs[arguments.shard[0] :: arguments.shard[1]]))
    for case in arguments.cases:
        paths = [path for path, _ in jobs if path.stem.startswith(f"{case}-") and path.exists()]
        if paths:
            print(f"{case}: {summarize_runs(list(map(load_plants, paths)), CASES[case][0])}")


if __name__ == "__main__":
    main()
