"""Measures what the site policy files save after one night with a generated fleet of buildings.

Tune on seeds 1 to 9, and report on others.
"""

import argparse
import json
import subprocess
import tempfile
from collections.abc import Callable
from pathlib import Path
from statistics import fmean
from typing import Any

Site = dict[str, Any]


def run_night(arguments: argparse.Namespace, seed: int) -> list[Site]:
    """Returns each building's result, with the length of its log."""
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = Path(temporary_directory) / "fleet"
        options = ["--form=buildings", f"--sites={arguments.sites}", f"--seed={seed}"]
        subprocess.run([arguments.binary, "generate", directory, *options], check=True, stdout=subprocess.DEVNULL)
        command = [arguments.binary, "compare", directory, "--json", f"--rounds={arguments.rounds}", f"--seed={seed}"]
        night = json.loads(subprocess.check_output(command, stderr=subprocess.DEVNULL))
        truths = json.loads((directory / "buildings-ground-truth.json").read_text())["fleet"]["sites"]
    day_counts = {truth["id"]: truth["day_count"] for truth in truths}
    return [site | {"day_count": day_counts[site["id"]]} for site in night["sites"]]


def format_group(name: str, sites: list[Site]) -> str:
    cost, ceiling = (
        fmean(site[key] for site in sites) for key in ("cost_change_percent", "ceiling_cost_change_percent")
    )
    colder_count = sum(site["violation_percent"] > site["own_violation_percent"] + 1 for site in sites)
    return (
        f"| {name} | {len(sites)} | {sum(site['adopted'] for site in sites)} | {cost:.1f} | {ceiling:.1f} "
        f"| {100 * cost / ceiling:.0f}% | {max(site['cost_change_percent'] for site in sites):+.1f} | {colder_count} |"
    )


def create_parser(description: str) -> argparse.ArgumentParser:
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--binary", type=Path, default="target/release/pessimist", help="default: %(default)s")
    parser.add_argument("--seeds", type=int, nargs="+", default=[611, 612], help="default: 611 612")
    parser.add_argument("--sites", type=int, default=200, help="default: %(default)s")
    parser.add_argument("--rounds", type=int, default=30, help="default: %(default)s")
    return parser


def print_table(arguments: argparse.Namespace, list_results: Callable[[argparse.Namespace, int], list[Site]]) -> None:
    print("| Buildings | Count | Adopted | Cost % | Ceiling % | Share | Worst cost % | Over 1 point colder |")
    print("|---|---|---|---|---|---|---|---|")
    for seed in arguments.seeds:
        sites = list_results(arguments, seed)
        groups = {
            "all": sites,
            "stale": [site for site in sites if site["operator_quality"] == "poor"],
            "90 days": [site for site in sites if site["day_count"] == 90],
            "wrong meter": [site for site in sites if site["fault"]],
        }
        for name, group in groups.items():
            if group:
                print(format_group(f"Seed {seed}, {name}", group), flush=True)


if __name__ == "__main__":
    print_table(create_parser(__doc__).parse_args(), run_night)
