"""Runs the learner's whole suite with `pessimist compare`, and prints one Markdown table.

Finished experiments are skipped, so an interrupted run resumes, and machines that divide the suite with --shard can
merge their output directories.
"""

import argparse
import itertools
import json
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from experiments import ALLIANCES, FLEETS, PROBLEMS, VARIANTS, Experiment
from report import format_table


def run_experiment(arguments: argparse.Namespace, experiment: Experiment) -> None:
    """Writes the result of the experiment's last night, with the scores of all its nights."""
    path = arguments.output_directory / f"{experiment}.json"
    if path.exists():
        return
    print(f"running {experiment}", file=sys.stderr)
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        for generator_command in experiment.list_generator_commands(directory, arguments.alliance):
            subprocess.run(generator_command, cwd=directory, stdout=subprocess.DEVNULL, check=True)
        command = [arguments.binary, "compare", "--json", "--seed", str(experiment.seed), *VARIANTS[experiment.variant]]
        command += FLEETS[experiment.problem].split() if experiment.problem in FLEETS else [name]
        if experiment.variant == "single-site":
            command += ["--single-site", str(directory / "single-site")]
        nights = [json.loads(line) for line in subprocess.check_output(command).splitlines()]
        result = nights[-1] | {"episode_scores": None, "night_scores": [night["score"] for night in nights]}
        if experiment.problem not in FLEETS:
            result["ceiling"] = json.loads((directory / "held-out.json").read_text()).get("ceiling")
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(json.dumps(result))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--binary", default="target/release/pessimist", help="the program to measure")
    parser.add_argument("--seeds", type=int, nargs="+", default=[300], help="seeds below 100 were used for tuning")
    parser.add_argument("--variants", nargs="+", choices=VARIANTS, default=["no-check"], help="learners to run")
    parser.add_argument("--only", type=re.compile, default="", help="run only matching PROBLEM/VARIANT/SEED names")
    parser.add_argument("--alliance", type=lambda path: Path(path).resolve(), help="an external workload's directory")
    parser.add_argument("--jobs", type=int, default=2, help="number of experiments that run at once")
    parser.add_argument("--shard", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"), help="run one part")
    arguments = parser.parse_args()
    problems = [problem for problem in PROBLEMS if arguments.alliance or problem not in ALLIANCES]
    experiments = itertools.starmap(Experiment, itertools.product(problems, arguments.variants, arguments.seeds))
    selected = [experiment for experiment in experiments if arguments.only.search(str(experiment))]
    with ThreadPoolExecutor(arguments.jobs) as executor:
        start, step = arguments.shard
        futures = [executor.submit(partial(run_experiment, arguments), item) for item in selected[start::step]]
    print(format_table(arguments.output_directory))
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
