"""Run Pessimist's network benchmarks alternately with their peers on the same cores, and print every run.

cargo build --release -p pessimist-nn --example benchmark
pip install -r benchmarks/peers/requirements.txt
python benchmarks/peers/compare.py train
python benchmarks/peers/compare.py score
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
from pathlib import Path

PEER_DIRECTORY = Path(__file__).resolve().parent
BENCHMARK = str(PEER_DIRECTORY.parents[1] / "target/release/examples/benchmark")
VARIANTS = {"bf16": ["--bf16"], "f32": [], "avx2": ["--instruction-set", "avx2"]}


def list_commands(benchmark: str) -> dict[str, list[str]]:
    commands = {name: [BENCHMARK, benchmark, *options] for name, options in VARIANTS.items()}
    if benchmark == "train":
        return commands | {"jax": [sys.executable, str(PEER_DIRECTORY / "train_jax.py")]}
    script = str(PEER_DIRECTORY / "score_heads.py")
    # Without the instructions, PyTorch emulates BF16 about 30 times slower than it runs f32.
    has_bf16 = "avx512_bf16" in Path("/proc/cpuinfo").read_text()
    libraries = ["numpy", "torch", "torch-bf16"] if has_bf16 else ["numpy", "torch"]
    return commands | {library: [sys.executable, script, library] for library in libraries}


def run_command(command: list[str]) -> dict[str, float]:
    result: dict[str, float] = json.loads(subprocess.check_output(command, env=os.environ | {"OMP_NUM_THREADS": "1"}))
    return result


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("benchmark", choices=["train", "score"], help="train uses 1 core, and score uses 8")
    parser.add_argument("--widths", nargs="+", help="hidden widths to measure, such as 64,64 900,900,900")
    parser.add_argument("--repeat-count", type=int, default=3)
    arguments = parser.parse_args()
    if arguments.benchmark == "train":
        metric, core_count, default_widths = "steps_per_second", 1, ["64,64", "256,256"]
    else:
        metric, core_count, default_widths = "seconds", 8, ["64,64", "256,256", "900,900,900"]
    os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[-core_count:])
    for widths in arguments.widths or default_widths:
        commands = list_commands(arguments.benchmark)
        results: dict[str, list[float]] = {name: [] for name in commands}
        for _ in range(arguments.repeat_count):
            for name, command in commands.items():
                results[name].append(run_command([*command, "--widths", widths])[metric])
        for name, values in results.items():
            runs = " ".join(f"{value:.4g}" for value in values)
            print(f"{widths} {name}: {statistics.median(values):.4g} {metric} ({runs})", flush=True)


if __name__ == "__main__":
    main()
