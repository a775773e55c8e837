"""Measures what the site policy files save after one night with apartment blocks.

    python -m benchmarks.apartments --seeds 611 612

Tune on seeds 1 to 10.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

import numpy as np

from benchmarks.buildings import Site, create_parser, print_table

from .fleet import load_policy_files, score_controller, tune_controller, write_task_directory
from .simulator import Fleet, Weather


def run_night(arguments: argparse.Namespace, seed: int) -> list[Site]:
    generator = np.random.default_rng(seed)
    weather, fleet = Weather(generator), Fleet(generator, arguments.sites)
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory, output_directory = (Path(temporary_directory) / name for name in ("fleet", "output"))
        # The logs end from November to March, so that the shortest ones show some heating.
        write_task_directory(fleet, weather, int(generator.integers(-45, 90)) % 365, seed, directory)
        options = ["--json", f"--rounds={arguments.rounds}", f"--seed={seed}", f"--output={output_directory}"]
        output = subprocess.check_output([arguments.binary, "compare", directory, *options], stderr=subprocess.DEVNULL)
        controller = load_policy_files(output_directory, fleet.count)
    (own_cost, own_cold), (cost, cold), (ceiling_cost, _) = (
        score_controller(fleet, weather, scored)
        for scored in (lambda _: None, controller, tune_controller(fleet, weather))
    )
    columns = {
        "cost_change_percent": 100 * (cost / own_cost - 1),
        "ceiling_cost_change_percent": 100 * (ceiling_cost / own_cost - 1),
        "violation_percent": 100 * cold,
        "own_violation_percent": 100 * own_cold,
        "operator_quality": np.where(fleet.is_stale, "poor", "average"),
        "fault": fleet.has_wrong_meter,
        "day_count": fleet.day_count,
    }
    sites = enumerate(json.loads(output)["sites"])
    return [site | {name: column.item(index) for name, column in columns.items()} for index, site in sites]


if __name__ == "__main__":
    print_table(create_parser(__doc__).parse_args(), run_night)
