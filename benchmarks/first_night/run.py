"""Measures first nights without a simulator: what the plants run, their reported gains, and the fleet check.

Logs, trained models and results are cached in the output directory. Delete its results/ to measure changed site
policies with the same models.
"""

import argparse
import json
import re
import shutil
import subprocess
import sys
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
import outcomes
import pyarrow.parquet
from audit import Simulator, measure_true_costs
from tables import print_tables

FIELD = "generate --form field --sites 24"
REALISTIC = "alliance --realistic --fill-columns"
CASES = {
    "field": FIELD,
    "field-small": "generate --form field --sites 12 --scale 0.5",
    "field-short": "generate --form field --sites 60 --scale 0.05",
    "field-no-variation": f"{FIELD} --scale 0.5 --without manual-steps,reactions",
    "field-dither": f"{FIELD} --scale 0.5 --with dither",
    "field-shuffled": f"{FIELD} --scale 0.5 --with shuffled-setpoints",
    "field-wrong-meter": f"{FIELD} --scale 0.5 --scenario wrong-meter",
    "field-mixed-faults": f"{FIELD} --scale 0.5 --scenario mixed-faults",
    "standard": "generate --sites 24 --scale 0.5",
    "alliance-alike": "alliance",
    "alliance-realistic": REALISTIC,
    "alliance-described": f"{REALISTIC} --describe-plants --sites 24",
    "alliance-unmetered": f"{REALISTIC} --unmetered-comfort --total-cost",
    "alliance-dither": f"{REALISTIC} --exploration dither --unmetered-comfort",
    "alliance-no-variation": f"{REALISTIC} --exploration none",
    "alliance-shuffled": REALISTIC,
    "district": "task",
    "district-held": "task",
    "district-no-noise": "task",
    "building": "task",
    # This one runs only for the first seed.
    "field-120": "generate --form field --sites 120",
}


def shuffle_days(task_directory: Path, seed: int) -> None:
    """Permutes the setpoints between whole days, which keeps their timers and persistence."""
    generator = np.random.default_rng(seed)
    for path in sorted(task_directory.glob("sites/*.parquet")):
        table = pyarrow.parquet.read_table(path)
        rows = generator.permutation(np.arange(len(table)).reshape(-1, 288)).ravel()
        for name in ("supply_setpoint", "pressure_setpoint", "tank_rate"):
            table = table.set_column(table.column_names.index(name), name, table[name].take(rows))
        pyarrow.parquet.write_table(table, path)


def generate_logs(arguments: argparse.Namespace, case: str, seed: int, directory: Path) -> None:
    source, *flags = CASES[case].split()
    partial_directory = directory.with_suffix(".partial")
    shutil.rmtree(partial_directory, ignore_errors=True)
    if source == "task":
        outcomes.generate_task(case, partial_directory, seed)
    else:
        module = [sys.executable, "-m", "benchmarks.alliance.generate"]
        program = [arguments.binary, source] if source == "generate" else module
        subprocess.run([*program, partial_directory, f"--seed={seed}", *flags], check=True, stdout=subprocess.DEVNULL)
    if case == "alliance-shuffled":
        shuffle_days(partial_directory, seed)
    partial_directory.rename(directory)


def run_night(arguments: argparse.Namespace, case: str, seed: int) -> None:
    task_directory, model_path, result_directory = (
        arguments.output_directory / kind / f"{case}-{seed}" for kind in ("logs", "models", "results")
    )
    if (result_directory / "night.json").exists():
        return
    if not task_directory.exists():
        generate_logs(arguments, case, seed, task_directory)
    comparison_path, proposal_directory = model_path.with_suffix(".json"), model_path.with_suffix(".proposals")
    if not comparison_path.exists():
        command = [arguments.binary, "compare", task_directory, "--fleet-check", "--json", "--model-output", model_path]
        command += ["--proposal-output", proposal_directory, f"--rounds={arguments.rounds}"]
        if case == "field-120":
            command += ["--alone", "--single-site", model_path.with_suffix(".sites")]
        with model_path.with_suffix(".log").open("w") as log:
            comparison_path.write_bytes(subprocess.check_output([*command, f"--seed={seed}"], stderr=log))
    command = [arguments.binary.parent / "examples" / "first_night", task_directory, model_path, proposal_directory]
    subprocess.run([*command, result_directory, *["--audit"] * arguments.audit], check=True)

    night = json.loads((result_directory / "summary.json").read_text())
    simulate: Simulator = outcomes.simulate_task if CASES[case] == "task" else outcomes.simulate_alliance
    if "evaluation" in night:
        truths = outcomes.read_generated_outcomes(night.pop("evaluation"))
    else:
        truths = simulate(task_directory, outcomes.load_controllers(result_directory))
    if arguments.audit:
        simulate = outcomes.simulate_task if CASES[case] == "task" else partial(outcomes.simulate_alliance, day_count=2)
        night["audit"]["site_costs"] = measure_true_costs(night, task_directory, result_directory, simulate)
    for site, truth in zip(night["sites"], truths, strict=True):
        # Under a veto, is_valid is always 0 and the plant's own controller acts.
        outcome = truth if site["adopted"] else outcomes.Outcome(0, 0, 0, 0, 0)
        site.update(outcome._asdict(), unvetoed=truth._asdict())
    night |= {"case": case, "seed": seed, "comparison": json.loads(comparison_path.read_text())}
    (result_directory / "night.json").write_text(json.dumps(night))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", type=Path, default="target/release/pessimist", help="default: %(default)s")
    parser.add_argument("--seeds", type=int, nargs="+", default=[301, 302, 303], help="default: 301 302 303")
    parser.add_argument("--only", type=re.compile, default="", help="run only matching cases")
    parser.add_argument("--jobs", type=int, default=1, help="nights at a time; default: 1")
    parser.add_argument("--rounds", type=int, default=40, help="default: %(default)s")
    parser.add_argument("--audit", action="store_true", help="also compare the fleet check's refusals with the truth")
    arguments = parser.parse_args()
    for kind in ("logs", "models"):
        (arguments.output_directory / kind).mkdir(parents=True, exist_ok=True)
    nights = [
        (case, seed)
        for case in CASES
        if arguments.only.search(case)
        for seed in arguments.seeds[: 1 if case == "field-120" else None]
    ]
    with ProcessPoolExecutor(arguments.jobs, max_tasks_per_child=1) as executor:
        for future in [executor.submit(run_night, arguments, *night) for night in nights]:
            future.result()
    paths = (arguments.output_directory / "results" / f"{case}-{seed}" / "night.json" for case, seed in nights)
    print_tables([json.loads(path.read_text()) for path in paths])


if __name__ == "__main__":
    main()
