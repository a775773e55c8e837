"""Times one night of `pessimist local` on a generated fleet, and prints its cost and quality as JSON."""

import argparse
import json
import os
import resource
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import psutil

SAMPLE_INTERVAL_SECONDS = 1.0
QUALITY_KEYS = ["score", "best_logging_policy", "ceiling", "headroom_share"]


def list_resident_bytes(cluster_path: Path, group: str) -> Iterator[int]:
    """Yields the resident memory of each live process in a group of cluster.json."""
    if cluster_path.exists():
        for entry in json.loads(cluster_path.read_text())[group]:
            with suppress(psutil.NoSuchProcess):
                yield psutil.Process(entry["pid"]).memory_info().rss


def measure_night(binary: Path, fleet: Path, output: Path, local_arguments: list[str]) -> dict[str, float]:
    peak_bytes = {"total": 0, "replica": 0, "site": 0}
    started_at = time.monotonic()
    command = [str(binary), "local", str(fleet), "--output", str(output), *local_arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            replicas, sites = (list(list_resident_bytes(output / "cluster.json", key)) for key in ("replicas", "sites"))
            for key, values in ("total", [sum(replicas + sites)]), ("replica", replicas), ("site", sites):
                peak_bytes[key] = max([peak_bytes[key], *values])
            with suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_INTERVAL_SECONDS)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    wall_seconds = time.monotonic() - started_at
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    summary = json.loads((output / "summary.json").read_text())
    return {
        "wall_seconds": wall_seconds,
        "cpu_seconds": usage.ru_utime + usage.ru_stime,
        "core_count": len(os.sched_getaffinity(0)),
        "median_round_seconds": statistics.median(summary["round_seconds"]),
        "max_round_seconds": max(summary["round_seconds"]),
        "rounds_refused": summary["rounds_refused"],
        "upload_bytes_max": summary["upload_bytes_max"],
        **{f"peak_{key}_megabytes": value / 1e6 for key, value in peak_bytes.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments go to `pessimist local`.")
    parser.add_argument("fleet", type=Path, help="a directory from `pessimist generate`")
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--evaluator", type=Path, help="the binary that evaluates the policy (default: --binary)")
    arguments, local_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory)
        results = measure_night(arguments.binary, arguments.fleet, output, local_arguments)
        evaluator = arguments.evaluator or arguments.binary
        command = [evaluator, "evaluate", arguments.fleet, output / "policy.onnx", "--json"]
        evaluation = json.loads(subprocess.check_output(command))
    results |= {key: evaluation[key] for key in QUALITY_KEYS}
    print(json.dumps({key: round(value, 3) for key, value in results.items()}))


if __name__ == "__main__":
    main()
