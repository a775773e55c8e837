"""Runs first nights of `pessimist compare` with the fleet check, where a quarter is poor, faulty or absent.

Prints a line for each fleet: the release's score with the sites' contexts and without, where 0 is the best present
operator and 100 the oracle, the site policies' cost change, and the flags. Fails if a release does not beat that
operator, or if a fault-free site is flagged.
"""

import argparse
import itertools
import json
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

SCALES = {"standard": 0.1, "hard": 0.1, "field": 0.25, "buildings": 0.25}
# The arguments of `pessimist generate` for each kind of quarter.
QUARTERS = {
    "clean": ["--scenario=no-poor"],
    "poor": ["--scenario=poor-exploring"],
    "meter": ["--scenario=wrong-meter", "--dominant-faults"],
    "blind": ["--scenario=unmetered-shortfall", "--dominant-faults"],
}


class Case(NamedTuple):
    site_count: int
    seed: int
    form: str
    quarter: str
    attendance: str

    def is_available(self) -> bool:
        """No building's reward counts unmet demand, so none is blind unlike the others."""
        return (self.form, self.quarter) != ("buildings", "blind") and self[3:] != ("clean", "absent")


def run_case(binary: Path, case: Case, round_count: int = 30) -> dict[str, Any]:
    fleet = [f"--form={case.form}", f"--sites={case.site_count}", f"--scale={SCALES[case.form]}"]
    fleet += QUARTERS[case.quarter]
    absent_count = case.site_count // 4 if case.attendance == "absent" else 0
    options = [f"--seed={case.seed}", f"--absent={absent_count}", "--fleet-check", "--curve-interval=30", "--json"]
    options.append(f"--rounds={round_count}")
    with tempfile.TemporaryDirectory() as directory:
        # `compare` generates no buildings in memory.
        if case.form == "buildings":
            subprocess.run([binary, "generate", directory, options[0], *fleet], check=True, stdout=subprocess.DEVNULL)
            fleet = [directory]
        return dict(json.loads(subprocess.check_output([binary, "compare", *fleet, *options])))


def format_result(result: dict[str, Any]) -> str:
    headroom = result["ceiling"] - result["best_operator"]
    scores = [100 * (result[key] - result["best_operator"]) / headroom for key in ("score", "context_free_score")]
    return (
        f"{scores[0]:.0f} {scores[1]:.0f} {result['cost_change_percent']:+.1f}% "
        f"flags {result['flagged_faulty_sites']}/{result['faulty_sites']}+{result['flagged_other_sites']}"
    )


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--pessimist", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--sites", nargs="+", type=int, default=[12])
    parser.add_argument("--seeds", nargs="+", type=int, default=list(range(9501, 9517)))
    parser.add_argument("--forms", nargs="+", choices=SCALES, default=list(SCALES))
    parser.add_argument("--quarters", nargs="+", choices=QUARTERS, default=list(QUARTERS))
    parser.add_argument("--attendances", nargs="+", choices=["all", "absent"], default=["all", "absent"])
    parser.add_argument("--jobs", type=int, default=1, help="number of fleets that run at once")
    arguments = parser.parse_args()
    choices = (arguments.sites, arguments.seeds, arguments.forms, arguments.quarters, arguments.attendances)
    cases = [case for case in itertools.starmap(Case, itertools.product(*choices)) if case.is_available()]
    has_failure = False
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for case, result in zip(cases, executor.map(partial(run_case, arguments.pessimist), cases), strict=True):
            print(*case, format_result(result), flush=True)
            has_failure |= result["score"] <= result["best_operator"] or result["flagged_other_sites"] > 0
    return int(has_failure)


if __name__ == "__main__":
    sys.exit(main())
