"""Runs a night of `pessimist local`, and prints its time and the memory of all its processes as JSON."""

import argparse
import json
import re
import resource
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

from tools.harness.ledger import check_ledger

SAMPLE_INTERVAL_SECONDS = 3.0


def read_megabytes(pid: int, file_name: str, key: str) -> float:
    with suppress(OSError):
        if match := re.search(rf"^{key}:\s+(\d+) kB", Path(f"/proc/{pid}/{file_name}").read_text(), re.MULTILINE):
            return int(match[1]) * 1024 / 1e6
    return 0.0


def list_live_pids(output_directory: Path, group: str) -> Iterator[int]:
    """Checks the arguments too, since another program may reuse the pid of a process that has ended."""
    path = output_directory / "cluster.json"
    for pid in {entry["pid"] for entry in json.loads(path.read_text())[group]} if path.exists() else []:
        with suppress(OSError):
            if bytes(output_directory) in Path(f"/proc/{pid}/cmdline").read_bytes():
                yield pid


def sample_memory(launcher_pid: int, output_directory: Path) -> dict[str, float]:
    """The totals are proportional set sizes, which count a shared page once."""
    sites, replicas = (set(list_live_pids(output_directory, group)) for group in ("sites", "replicas"))
    site_megabytes, other_megabytes = (
        sum(read_megabytes(pid, "smaps_rollup", "Pss") for pid in pids) for pids in (sites, replicas | {launcher_pid})
    )
    return {
        "peak_total_megabytes": site_megabytes + other_megabytes,
        "peak_sites_megabytes": site_megabytes,
        "largest_site_process_megabytes": max((read_megabytes(pid, "status", "VmHWM") for pid in sites), default=0),
    }


def measure_night(command: list[str], output_directory: Path) -> dict[str, float]:
    start, peaks = time.monotonic(), dict[str, float]()
    with subprocess.Popen([*command, "--output", str(output_directory)]) as process:
        while process.poll() is None:
            sample = sample_memory(process.pid, output_directory)
            peaks = {key: max(value, peaks.get(key, 0)) for key, value in sample.items()}
            with suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_INTERVAL_SECONDS)
    wall_seconds, usage = time.monotonic() - start, resource.getrusage(resource.RUSAGE_CHILDREN)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    summary, ledger = (json.loads((output_directory / f"{name}.json").read_text()) for name in ("summary", "ledger"))
    check_ledger(ledger)
    merged_count = sum(upload["status"] == "merged" for upload in ledger["uploads"])
    return peaks | {
        "wall_seconds": wall_seconds,
        "user_seconds": usage.ru_utime,
        "system_seconds": usage.ru_stime,
        "first_round_seconds": summary["round_seconds"][0],
        "all_rounds_seconds": sum(summary["round_seconds"]),
        "rounds_refused": summary["rounds_refused"],
        "merged_share": merged_count / len(summary["sites"]) / len(summary["round_seconds"]),
        "site_policy_count": len(list(output_directory.glob("sites/*/policy.onnx"))),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments go to `pessimist local`.")
    parser.add_argument("fleet", help="a directory from `pessimist generate`")
    parser.add_argument("--binary", default="target/release/pessimist")
    arguments, local_arguments = parser.parse_known_args()
    with tempfile.TemporaryDirectory() as directory:
        results = measure_night([arguments.binary, "local", arguments.fleet, *local_arguments], Path(directory))
    print(json.dumps({key: round(value, 2) for key, value in results.items()}))


if __name__ == "__main__":
    main()
