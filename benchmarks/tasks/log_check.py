"""Measures the log-only check against each task's own check, for the two tables of docs/reference-check.md."""

import argparse
import json
import re
import shutil
import subprocess
import sys
from pathlib import Path

from cases import CASES
from generate import write_task_directory

REPOSITORY = Path(__file__).resolve().parents[2]
TASK_NAMES = [
    "standard-7",
    "standard-8",
    "hard-7",
    "hard-8",
    "district",
    "reactor",
    "battery",
    "greenhouse",
    "building",
]
SEED = 7


def run_command(*arguments: object) -> str:
    return subprocess.run(list(map(str, arguments)), check=True, stdout=subprocess.PIPE, text=True).stdout


def write_task(binary: Path, name: str, directory: Path, base_directory: Path) -> None:
    """Also writes the base policies other than the 12-round one."""
    if name == "pendulum":
        options = ["--sites=8", "--rows=10000", f"--seed={SEED}"]
        run_command(sys.executable, REPOSITORY / "examples/generate.py", name, directory, *options)
        task_path = directory / "task.toml"
        task_path.write_text(task_path.read_text().replace('"--episodes", "100"', '"--episodes", "20"'))
    elif name in CASES:
        write_task_directory(CASES[name], directory, SEED)
    else:
        form, seed = name.split("-")
        run_command(binary, "generate", directory, "--sites=12", "--scale=0.5", f"--form={form}", f"--seed={seed}")
        run_command(binary, "compare", directory, "--rounds=2", "--policy-output", base_directory / "rounds-2.onnx")
        if form == "standard":
            shutil.copy(REPOSITORY / "crates/plant/src/ceiling/ceiling.onnx", base_directory)


def measure_task(target_directory: Path, name: str, work_directory: Path) -> None:
    binary, directory, base_directory = (
        target_directory / "pessimist",
        work_directory / "task",
        work_directory / "bases",
    )
    base_directory.mkdir(parents=True)
    write_task(binary, name, directory, base_directory)
    night_command = [binary, "compare", directory, "--rounds=12", "--json"]
    simulator_night = json.loads(run_command(*night_command, "--policy-output", base_directory / "rounds-12.onnx"))
    agreement = run_command(target_directory / "examples/log_check_agreement", directory, base_directory)

    task_path = directory / "task.toml"
    task_path.write_text(re.sub(r"(?m)^(command|builtin) = .*$", 'builtin = "log"', task_path.read_text()))
    log_night = json.loads(run_command(*night_command))
    print(
        f"{name}: best operator {log_night['best_operator']:.2f}, "
        f"gated by the simulator {simulator_night['score']:.2f}, by the log {log_night['score']:.2f}\n{agreement}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="a new directory for the tasks and policies")
    parser.add_argument("tasks", nargs="*", default=[*TASK_NAMES, "pendulum"])
    parser.add_argument("--target-directory", type=Path, default=REPOSITORY / "target/release")
    arguments = parser.parse_args()
    for name in arguments.tasks:
        measure_task(arguments.target_directory, name, arguments.output / name)


if __name__ == "__main__":
    main()
