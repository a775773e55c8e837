"""Compares the learning methods, and writes the tables and plots of docs/results.md.

Finished experiments are skipped, so an interrupted comparison resumes, and machines that share a comparison through
--only can merge their output directories.
"""

import argparse
import re
import subprocess
import sys
from pathlib import Path

from experiments import EXAMPLES, LEARNERS, PROBLEMS, Experiment, list_experiments
from report import write_report
from results import get_result_path

GENERATOR_PATH = Path(__file__).parents[2] / "examples" / "generate.py"


def prepare_problem(problem: str, seed: int, output_directory: Path) -> list[str]:
    """Returns the problem's arguments, after generating its task directory if it needs one."""
    if problem not in EXAMPLES:
        return PROBLEMS[problem]
    directory = output_directory / "tasks" / f"{problem}-{seed}"
    if not (directory / "task.toml").exists():
        subprocess.run([sys.executable, GENERATOR_PATH, problem, directory, "--seed", str(seed)], check=True)
    return [str(directory)]


def run_experiment(binary: str, experiment: Experiment, output_directory: Path) -> None:
    path = get_result_path(output_directory, experiment)
    if path.exists():
        return
    print(f"running {experiment}", flush=True)
    path.parent.mkdir(parents=True, exist_ok=True)
    command = [binary, "compare", "--seed", str(experiment.seed)]
    command += prepare_problem(experiment.problem, experiment.seed, output_directory)
    if experiment.needs_best_plant():
        command += ["--single-site", str(output_directory / "single-site")]
    path.write_bytes(subprocess.check_output([*command, "--json", *LEARNERS[experiment.learner]]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", default="target/release/pessimist", help="default: %(default)s")
    parser.add_argument("--seeds", type=int, nargs="+", default=[201, 202, 203], help="default: 201 202 203")
    parser.add_argument("--only", type=re.compile, default="", help="run only matching PROBLEM/LEARNER/SEED names")
    arguments = parser.parse_args()
    arguments.output_directory.mkdir(parents=True, exist_ok=True)
    for experiment in list_experiments(arguments.seeds):
        if arguments.only.search(str(experiment)):
            run_experiment(arguments.binary, experiment, arguments.output_directory)
    write_report(arguments.output_directory, arguments.seeds)
    print(f"wrote {arguments.output_directory / 'tables.md'} and its plots")


if __name__ == "__main__":
    main()
