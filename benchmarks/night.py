"""Times one night of `pessimist local` on a generated fleet, and prints its cost and quality as JSON."""

import argparse
import json
import os
import re
import resource
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

SAMPLE_INTERVAL_SECONDS = 1.0
QUALITY_KEYS = ["score", "best_logging_policy", "ceiling", "headroom_share"]


def list_peak_bytes(cluster_path: Path, group: str) -> Iterator[int]:
    """Yields the peak resident memory of each live process in a group of cluster.json."""
    if cluster_path.exists():
        for entry in json.loads(cluster_path.read_text())[group]:
            with suppress(FileNotFoundError, ProcessLookupError):
                if match := re.search(r"VmHWM:\s+(\d+) kB", Path(f"/proc/{entry['pid']}/status").read_text()):
                    yield int(match[1]) * 1024


def get_child_cpu_seconds() -> float:
    usage = resource.getrusage(resource.RUSAGE_CHILDREN)
    return usage.ru_utime + usage.ru_stime


def measure_arithmetic(binary: Path, fleet: Path, local_arguments: list[str]) -> float:
    """Returns the CPU time of the same night in one process, without a network, a ledger or a learning curve."""
    earlier_seconds = get_child_cpu_seconds()
    command = [str(binary), "compare", str(fleet), "--curve-interval", "65535", *local_arguments]
    subprocess.run(command, stdout=subprocess.DEVNULL, check=True)
    return get_child_cpu_seconds() - earlier_seconds


def kill_leader_if_due(binary: Path, output: Path, round_number: int) -> bool:
    """Kills the leader once that round has an upload. `local` restarts it."""
    if not (output / "cluster.json").exists():
        return False
    command = [str(binary), "status", "--json", "--credentials", str(output / "state/operator")]
    status = json.loads(subprocess.run(command, stdout=subprocess.PIPE, check=False).stdout or "{}")
    record = status.get("round")
    if not record or record["round"] < round_number or not record["reported_count"] or not status["leader"]:
        return False
    replicas = json.loads((output / "cluster.json").read_text())["replicas"]
    (pid,) = (replica["pid"] for replica in replicas if Path(replica["data_directory"]).parent.name == status["leader"])
    os.kill(pid, signal.SIGKILL)
    print(f"killed {status['leader']} in round {record['round']}, after {record['reported_count']} uploads", flush=True)
    return True


def measure_night(
    binary: Path, fleet: Path, output: Path, local_arguments: list[str], kill_round: int | None
) -> dict[str, float]:
    peak_bytes = {"replica": 0, "site": 0}
    started_at = time.monotonic()
    command = [str(binary), "local", str(fleet), "--output", str(output), *local_arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            for key, peak in peak_bytes.items():
                peak_bytes[key] = max([peak, *list_peak_bytes(output / "cluster.json", f"{key}s")])
            if kill_round is not None and kill_leader_if_due(binary, output, kill_round):
                kill_round = None
            with suppress(subprocess.TimeoutExpired):
                process.wait(SAMPLE_INTERVAL_SECONDS)
    if process.returncode != 0:
        raise subprocess.CalledProcessError(process.returncode, command)
    if kill_round is not None:
        raise SystemExit(f"the night ended before the leader could be killed in round {kill_round}")
    wall_seconds = time.monotonic() - started_at
    summary = json.loads((output / "summary.json").read_text())
    uploads = json.loads((output / "ledger.json").read_text())["uploads"]
    return {
        "wall_seconds": wall_seconds,
        "cpu_seconds": get_child_cpu_seconds(),
        "core_count": len(os.sched_getaffinity(0)),
        "first_round_seconds": summary["round_seconds"][0],
        "median_round_seconds": statistics.median(summary["round_seconds"]),
        "max_round_seconds": max(summary["round_seconds"]),
        "rounds_refused": summary["rounds_refused"],
        "upload_count": len(uploads),
        "lost_upload_count": sum(
            upload["status"] == "pending" or upload["reason"] == "bytes_lost" for upload in uploads
        ),
        "upload_bytes_max": summary["upload_bytes_max"],
        **{f"peak_{key}_megabytes": value / 1e6 for key, value in peak_bytes.items()},
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, epilog="Other arguments go to `pessimist local`.")
    parser.add_argument("fleet", type=Path, help="a directory from `pessimist generate`")
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--evaluator", type=Path, help="the binary that evaluates the policy (default: --binary)")
    parser.add_argument("--arithmetic", action="store_true", help="also time the same night in `pessimist compare`")
    parser.add_argument("--kill-leader-in-round", type=int, metavar="ROUND", help="send SIGKILL during its uploads")
    arguments, local_arguments = parser.parse_known_args()
    binary, evaluator = arguments.binary.absolute(), (arguments.evaluator or arguments.binary).absolute()
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory)
        results = measure_night(binary, arguments.fleet, output, local_arguments, arguments.kill_leader_in_round)
        command = [evaluator, "evaluate", arguments.fleet, output / "policy.onnx", "--json"]
        evaluation = json.loads(subprocess.check_output(command))
    results |= {key: evaluation[key] for key in QUALITY_KEYS}
    if arguments.arithmetic:
        cpu_seconds = measure_arithmetic(binary, arguments.fleet, local_arguments)
        results["arithmetic_seconds"] = cpu_seconds / results["core_count"]
        results["wall_over_arithmetic"] = results["wall_seconds"] / results["arithmetic_seconds"]
    print(json.dumps({key: round(value, 3) for key, value in results.items()}))


if __name__ == "__main__":
    main()
