"""Runs consecutive nights of `pessimist local` with the fleet check, while the fleet changes, and judges the releases.

Prints a line of JSON for each fleet. Fails if a release costs over 2% more than the one before, or if the last one has
under 90% of the saving of a fresh start. The last two nights of a scenario have all sites with correct logs.
"""

import argparse
import itertools
import json
import random
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow.compute
import pyarrow.parquet

MAX_COST_INCREASE = 0.02
MIN_SAVING_FRACTION = 0.9
CURVE_ERROR_KELVINS = 5.0
# The column that a price rise multiplies: in `standard` and `hard`, in `field`, and in `buildings`.
COST_COLUMNS = ("reward", "cost_meter", "heat_price")
SCALES = {"standard": 0.1, "hard": 0.1, "field": 0.25, "buildings": 0.25}
# Each night's event applies to the generated fleet. See `Fleet.apply_event`.
SCENARIOS = {
    "absence": ["none", "best-absent", "random-absent", "none", "none"],
    "growth": ["pilot", "short-logs", "price-rise", "none", "none"],
    "correction": ["shifted-curve", "none", "shifted-curve", "none", "none"],
}


@dataclass
class Night:
    event: str
    released_version: int
    # By the site's ID: the true cost under its own operator, the shared policy and, if it took part, its site policy.
    own_costs: dict[str, float]
    shared_costs: dict[str, float]
    site_costs: dict[str, float]

    def compute_savings(self) -> list[float]:
        """Returns the saving of the shared policy and that of the site policies, as fractions."""
        return [-compute_cost_change(self.own_costs, costs) for costs in (self.shared_costs, self.site_costs)]


def compute_cost_change(earlier: dict[str, float], later: dict[str, float]) -> float:
    """Returns the relative change of the total cost at the sites that both have."""
    sites = earlier.keys() & later.keys()
    return sum(later[site] for site in sites) / sum(earlier[site] for site in sites) - 1


def compute_cost_increase(earlier: Night, later: Night) -> float:
    """Returns the larger of the shared policy's and the site policies' changes."""
    shared_change = compute_cost_change(earlier.shared_costs, later.shared_costs)
    return max(shared_change, compute_cost_change(earlier.site_costs, later.site_costs))


def edit_log(table: pyarrow.Table, event: str) -> pyarrow.Table:
    if event == "short-logs":
        return table.slice(0, table.num_rows * 2 // 3)
    if event == "price-rise":
        name = next(name for name in COST_COLUMNS if name in table.column_names)
        return replace_column(table, name, pyarrow.compute.multiply(table[name], 1.3))
    for name in ("supply_offset", "supply_margin", "supply_average_margin", "delivered_margin"):
        values = pyarrow.compute.subtract(table[name], CURVE_ERROR_KELVINS)
        is_action = name == "supply_offset"
        table = replace_column(table, name, pyarrow.compute.max_element_wise(values, -5.0) if is_action else values)
    return table


def replace_column(table: pyarrow.Table, name: str, values: pyarrow.ChunkedArray) -> pyarrow.Table:
    return table.set_column(table.column_names.index(name), name, values.cast(table[name].type))


class Fleet:
    def __init__(self, binary: Path, directory: Path, form: str, site_count: int, seed: int, *options: str) -> None:
        """`options` go to `pessimist local`."""
        self.binary, self.directory, self.seed, self.options = binary, directory, seed, options
        self.source = directory / "source"
        arguments = f"--form={form} --sites={site_count} --scale={SCALES[form]} --seed={seed}"
        self.run_command("generate", self.source, *arguments.split())
        task_path = self.source / "task.toml"
        task_path.write_text(task_path.read_text().split("[reference]")[0])
        truth = json.loads(next(self.source.glob("*ground-truth.json")).read_text())
        sites = truth.get("fleet", truth)["sites"]
        ranks = {"skilled": 0, "poor": 2}
        self.site_ids = [
            site["id"] for site in sorted(sites, key=lambda site: ranks.get(site["operator"]["quality"], 1))
        ]

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self.binary, *arguments], text=True)

    def apply_event(self, event: str, task_directory: Path) -> list[str]:
        """Writes the night's task directory, and returns the sites that take part."""
        best_sites = self.site_ids[: len(self.site_ids) // 4]
        absent_sites = {
            "best-absent": best_sites,
            "random-absent": random.Random(self.seed).sample(self.site_ids, len(self.site_ids) * 2 // 5),
            "pilot": self.site_ids[2:],
        }.get(event, [])
        shutil.rmtree(task_directory, ignore_errors=True)
        shutil.copytree(
            self.source, task_directory, ignore=shutil.ignore_patterns(*(f"{site}.*" for site in absent_sites))
        )
        edited_sites = {"shifted-curve": best_sites, "short-logs": self.site_ids, "price-rise": self.site_ids}
        for site in edited_sites.get(event, []):
            path = task_directory / f"sites/{site}.parquet"
            pyarrow.parquet.write_table(edit_log(pyarrow.parquet.read_table(path), event), path)
        return [site for site in self.site_ids if site not in absent_sites]

    def evaluate_plants(self, policy_path: Path) -> list[dict[str, Any]]:
        return list(json.loads(self.run_command("evaluate", self.source, policy_path, "--json"))["plants"])

    def run_night(self, event: str, output_name: str = "output") -> Night:
        task_directory, output_directory = self.directory / "task", self.directory / output_name
        present_sites = self.apply_event(event, task_directory)
        # With this grace, each round has every site, so a night is reproducible.
        self.run_command("local", task_directory, "--output", output_directory, "--min-grace=10m", *self.options)
        shared, own = (self.evaluate_plants(path) for path in (output_directory / "policy.onnx", output_directory))
        return Night(
            event,
            json.loads((output_directory / "summary.json").read_text())["released_version"],
            {plant["site"]: -plant["own_operator"] for plant in shared},
            {plant["site"]: -plant["score"] for plant in shared},
            {plant["site"]: -plant["score"] for plant in own if plant["site"] in present_sites},
        )


def run_scenario(fleet: Fleet, events: list[str]) -> dict[str, Any]:
    nights = [fleet.run_night(event) for event in events]
    fresh_savings = fleet.run_night("none", "fresh").compute_savings()
    increases = [compute_cost_increase(*pair) for pair in itertools.pairwise(nights)]
    pairs = zip(nights[-1].compute_savings(), fresh_savings, strict=True)
    return {
        "released_versions": [night.released_version for night in nights],
        "savings": [[round(saving, 3) for saving in night.compute_savings()] for night in nights],
        "fresh_savings": [round(saving, 3) for saving in fresh_savings],
        "max_cost_increase": round(max(increases), 3),
        "has_kept_saving": max(increases) <= MAX_COST_INCREASE,
        "has_recovered": all(saving >= fresh - (1 - MIN_SAVING_FRACTION) * abs(fresh) for saving, fresh in pairs),
    }


def run_case(binary: Path, form: str, site_count: int, scenario: str, seed: int) -> dict[str, Any]:
    with tempfile.TemporaryDirectory() as directory:
        result = run_scenario(Fleet(binary, Path(directory), form, site_count, seed), SCENARIOS[scenario])
    return {"form": form, "sites": site_count, "scenario": scenario, "seed": seed, **result}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pessimist", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--forms", nargs="+", choices=SCALES, default=list(SCALES))
    parser.add_argument("--sites", nargs="+", type=int, default=[4, 12, 24])
    parser.add_argument("--scenarios", nargs="+", choices=SCENARIOS, default=list(SCENARIOS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[9001])
    parser.add_argument("--jobs", type=int, default=1, help="number of fleets that run at once")
    arguments = parser.parse_args()
    cases = itertools.product(arguments.forms, arguments.sites, arguments.scenarios, arguments.seeds)
    # Only the standard form has offsets from a heating curve.
    selected = [case for case in cases if case[2] != "correction" or case[0] == "standard"]
    has_failure = False
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for result in executor.map(lambda case: run_case(arguments.pessimist, *case), selected):
            print(json.dumps(result), flush=True)
            has_failure |= not (result["has_kept_saving"] and result["has_recovered"])
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
