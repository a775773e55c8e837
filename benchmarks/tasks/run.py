"""Runs `pessimist local` with default settings on each case, and prints a Markdown table of held-out results."""

import argparse
import json
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

import numpy as np
from calibrate import CALIBRATION_PATH
from cases import CASES
from check import SIMULATORS, compute_held_out_returns, load_policy
from generate import write_task_directory

TABLE_HEADER = """\
| Case | Seed | Policy | Best operator | Ceiling | Gain (standard error) | Headroom closed | Rounds refused |
|---|---|---|---|---|---|---|---|"""


def run_case(binary: str, work_directory: Path, name: str, seed: int) -> str:
    """Returns the case's table row."""
    case, directory = CASES[name], work_directory / f"{name}.{seed}"
    operator_returns = write_task_directory(case, directory, seed)
    command = [
        binary,
        "local",
        str(directory),
        f"--output={directory}/out",
        f"--rounds={case.round_count}",
        f"--seed={seed}",
    ]
    refused_count = 0
    for _ in range(case.night_count):
        process = subprocess.run(command, capture_output=True, text=True)
        if process.returncode != 0:
            return f"| {name} | {seed} | failed: {process.stderr.splitlines()[-1:]} |"
        refused_count += json.loads((directory / "out/summary.json").read_text())["rounds_refused"]

    returns = compute_held_out_returns(SIMULATORS[case.simulator], load_policy(f"{directory}/out/policy.onnx"))
    ceiling = json.loads(CALIBRATION_PATH.read_text())[case.simulator]["ceiling"]
    gains = returns - operator_returns
    return (
        f"| {name} | {seed} | {returns.mean():.5g} | {operator_returns.mean():.5g} | {ceiling:.5g} "
        f"| {gains.mean():+.2f} ({gains.std(ddof=1) / np.sqrt(len(gains)):.2f}) "
        f"| {gains.mean() / (ceiling - operator_returns.mean()):.0%} "
        f"| {refused_count} of {case.night_count * case.round_count} |"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cases", nargs="*", default=list(CASES), help="names from cases.py [default: all]")
    parser.add_argument("--binary", default="target/release/pessimist")
    parser.add_argument("--seeds", type=int, nargs="+", default=[0], help="seeds of the logs and the learner")
    parser.add_argument("--jobs", type=int, default=2, help="number of cases that run at once")
    parser.add_argument("--output", type=Path, help="keep the task directories and results in this new directory")
    arguments = parser.parse_args()
    if unknown_names := set(arguments.cases) - set(CASES):
        parser.error(f"unknown cases {sorted(unknown_names)}; expected some of {list(CASES)}")
    names, seeds = zip(*((name, seed) for name in arguments.cases for seed in arguments.seeds), strict=True)
    print(TABLE_HEADER, flush=True)
    with tempfile.TemporaryDirectory() as temporary_directory, ProcessPoolExecutor(arguments.jobs) as executor:
        work_directory = arguments.output or Path(temporary_directory)
        for row in executor.map(partial(run_case, arguments.binary, work_directory), names, seeds):
            print(row, flush=True)


if __name__ == "__main__":
    main()
