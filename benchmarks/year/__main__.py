"""Simulates a year of days and nights through the `pessimist` command, and prints what the plants realized.

See README.md in this directory.
"""

import argparse
import os
from importlib import import_module
from pathlib import Path

from .fleet import run_fleet
from .hostile import HOSTILE_POLICIES
from .report import add_report_options, print_report
from .scenarios import DAYS_PER_YEAR, FAULT_KINDS

WORKLOAD_NAMES = ("field", "independent", "alliance", "pandapipes")


def resolve_path(text: str) -> Path:
    return Path(text).resolve()


def parse_options() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python -m benchmarks.year", description=__doc__)
    add_option = parser.add_argument
    add_option("--pessimist", type=resolve_path, default="target/release/pessimist", help="the binary under test")
    add_option("--field-plant", type=resolve_path, default="target/release/examples/field_plant")
    add_option("--output", type=resolve_path, default="target/year", help="WORKLOAD-SEED in it is replaced")
    add_option("--cache", type=resolve_path, default="target/year-cache", help="holds fleets and reference results")
    add_option("--workloads", nargs="+", choices=WORKLOAD_NAMES, default=WORKLOAD_NAMES)
    add_option("--seeds", nargs="+", type=int, default=[1], help="1 to 9 are for tuning, and 201 to 205 are held out")
    add_option("--sites", type=int, default=12)
    add_option("--plants", nargs="+", type=int, metavar="INDEX", help="run only these plants of the fleet")
    add_option("--days", type=int, default=DAYS_PER_YEAR, help="run the first DAYS of the year")
    add_option("--night-interval", type=int, default=7, metavar="DAYS")
    add_option("--faults", choices=("mixed", *FAULT_KINDS), default="mixed")
    add_option("--fault-day", type=int, help="start every fault on this day instead of a random one")
    add_option("--steady", action="store_true", help="no changing prices or customer events beside the faults")
    add_option("--policy", choices=("learned", *HOSTILE_POLICIES), default="learned")
    add_option("--runner", choices=("advise", "file"), default="advise", help="file runs policy.onnx alone")
    add_option("--no-trial", action="store_true")
    add_option("--no-flow-limit", action="store_true", help="plants state the largest allowed pump capacity")
    add_option("--no-constraints", action="store_true", help="the reward prices unmet heat instead")
    add_option("--ignore-advice", action="store_true", help="plants ask for advice, but never follow it")
    add_option("--alone", action="store_true", help="each plant is its own alliance")
    add_option("--score-files", action="store_true", help="also run the final policy files alone for another year")
    add_option("--record-savings", action="store_true", help="store the output of `savings` and the true task cost")
    add_option("--declare-changes", action="store_true", help="plants declare a new boiler or a pump loss")
    add_option("--reuse-nights", type=resolve_path, metavar="DIRECTORY", help="replay the policies of this --output")
    add_option("--template", type=resolve_path, help="replaces the binary's district heating template")
    for name in ("rounds", "method", "settings"):
        add_option(f"--{name}", help="passed to `pessimist local`")
    add_option("--trace", nargs="+", type=int, default=[], metavar="INDEX", help="record each step of these plants")
    add_option("--jobs", type=int, default=len(os.sched_getaffinity(0)), help="the number of worker processes")
    add_report_options(parser)
    options = parser.parse_args()
    if not 1 <= options.days <= DAYS_PER_YEAR:
        parser.error(f"--days must be 1 to {DAYS_PER_YEAR}, not {options.days}")
    if not all(0 <= index < options.sites for index in options.plants or []):
        parser.error(f"--plants must be 0 to {options.sites - 1}, not {options.plants}")
    if options.reuse_nights == options.output:
        parser.error(f"--output must differ from --reuse-nights ({options.output})")
    return options


def main() -> None:
    options, results = parse_options(), []
    for name in options.workloads:
        # Only pandapipes needs its packages.
        create_workload = import_module(f"{__package__}.workloads.{name}").Fleet
        for seed in options.seeds:
            workload = create_workload(seed, options.sites, options.cache, options.field_plant, options.no_constraints)
            results.append(run_fleet(options, workload))
    print_report(results, options)


if __name__ == "__main__":
    main()
