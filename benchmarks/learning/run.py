"""Runs the experiments of docs/results.md, or selected others, with `pessimist compare`, and prints Markdown tables.

Finished experiments are skipped, so an interrupted run resumes, and machines that divide the suite with --shard can
merge their output directories.
"""

import argparse
import itertools
import json
import os
import re
import subprocess
import sys
import tempfile
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from .experiments import (
    FIRST_HELD_OUT_SEED,
    FLEETS,
    PROBLEMS,
    ROOT,
    UNLIKE_FLEETS,
    VARIANTS,
    Experiment,
    list_reported_experiments,
)
from .report import Result, format_tables
from .unlike_plants import UnlikeFleet


def run_nights(binary: Path, experiment: Experiment, options: list[str]) -> Result:
    """Returns the result of the last night, with the scores of all nights and the peak memory."""
    command = [str(binary), "compare", "--json", f"--seed={experiment.seed}", "--curve-interval=30"]
    with subprocess.Popen([*command, *VARIANTS[experiment.variant], *options], stdout=subprocess.PIPE) as process:
        nights: list[Result] = [json.loads(line) for line in process.stdout or []]
        _, status, usage = os.wait4(process.pid, 0)
    if status:
        raise RuntimeError(f"{experiment} exited with {os.waitstatus_to_exitcode(status)}")
    return nights[-1] | {
        "episode_scores": None,
        "night_scores": [night["score"] for night in nights],
        "max_memory_bytes": 1024 * usage.ru_maxrss,
        "cpu_seconds": usage.ru_utime + usage.ru_stime,
    }


def run_experiment(binary: Path, experiment: Experiment, directory: Path) -> Result:
    problem = experiment.problem
    options = [f"--single-site={directory / 'single-site'}"] if experiment.variant == "single-site" else []
    if problem in FLEETS:
        return run_nights(binary, experiment, options + FLEETS[problem].split())
    if problem in UNLIKE_FLEETS:
        fleet = UnlikeFleet(*UNLIKE_FLEETS[problem], experiment.seed, binary, directory)
        output_directory, proposal_directory = directory / "out", directory / "proposals"
        options += [str(directory), f"--output={output_directory}", f"--proposal-output={proposal_directory}"]
        return run_nights(binary, experiment, options) | fleet.score_policies(output_directory, proposal_directory)
    for command in experiment.list_generator_commands(directory):
        subprocess.run(command, cwd=directory, stdout=subprocess.DEVNULL, check=True)
    ceiling = json.loads((directory / "held-out.json").read_text()).get("ceiling")
    return run_nights(binary, experiment, [*options, str(directory)]) | {"ceiling": ceiling}


def write_result(arguments: argparse.Namespace, experiment: Experiment) -> None:
    path = arguments.output_directory / f"{experiment}.json"
    if not path.exists():
        print(f"running {experiment}", file=sys.stderr)
        with tempfile.TemporaryDirectory() as name:
            result = run_experiment(arguments.binary.resolve(), experiment, Path(name))
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_text(json.dumps(result))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_argument = parser.add_argument
    add_argument("output_directory", type=Path)
    add_argument("--binary", type=Path, default="target/release/pessimist", help="the program to measure")
    add_argument(
        "--problems", nargs="+", choices=PROBLEMS, metavar="NAME", help="run these instead of the reported ones"
    )
    add_argument("--seeds", type=int, nargs="+", default=[FIRST_HELD_OUT_SEED], help="with --problems; tune below 100")
    add_argument("--variants", nargs="+", choices=VARIANTS, default=["no-check"], help="with --problems")
    add_argument("--only", type=re.compile, default="", help="run only matching PROBLEM/VARIANT/SEED names")
    add_argument("--jobs", type=int, default=2, help="number of experiments that run at once")
    add_argument("--shard", type=int, nargs=2, default=[0, 1], metavar=("INDEX", "COUNT"), help="run one part")
    arguments = parser.parse_args()
    # Generators and held-out commands run in their task directories.
    os.environ["PYTHONPATH"] = os.pathsep.join([str(ROOT), *filter(None, [os.environ.get("PYTHONPATH")])])
    chosen = itertools.product(arguments.problems or [], arguments.variants, arguments.seeds)
    experiments = list(itertools.starmap(Experiment, chosen)) or list_reported_experiments()
    start, step = arguments.shard
    selected = [experiment for experiment in experiments[start::step] if arguments.only.search(str(experiment))]
    with ProcessPoolExecutor(arguments.jobs) as executor:
        futures = [executor.submit(write_result, arguments, item) for item in selected]
    print(format_tables(arguments.output_directory))
    for future in futures:
        future.result()


if __name__ == "__main__":
    main()
