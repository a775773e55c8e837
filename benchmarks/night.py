"""Times nights of `pessimist local` on a generated fleet, and prints the cost and quality of each as a line of JSON."""

import argparse
import json
import os
import re
import resource
import shutil
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import numpy as np
import pyarrow.parquet

from tools.harness.first_round import measure_first_round, sample_cpu
from tools.harness.ledger import check_ledger

SAMPLE_INTERVAL_SECONDS = 1.0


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


def prepare_earlier_fleet(fleet: Path, day_count: int) -> Path:
    """Returns a copy of `fleet` without the last `day_count` days of each log. It is kept for later runs."""
    directory = fleet.with_name(f"{fleet.name}-minus-{day_count}-days")

    def truncate_log(path: Path) -> None:
        table = pyarrow.parquet.read_table(path)
        times = table["timestamp"].to_numpy()
        table = table.filter(times <= times.max() - np.timedelta64(day_count, "D"))
        pyarrow.parquet.write_table(table, directory / "sites" / path.name, use_dictionary=["series"])

    if not directory.exists():
        shutil.copytree(fleet, directory, ignore=shutil.ignore_patterns("site-*.parquet"))
        with ThreadPoolExecutor(8) as executor:
            list(executor.map(truncate_log, fleet.glob("sites/*.parquet")))
    return directory


def measure_quality(evaluator: Path, fleet: Path, output: Path) -> dict[str, float]:
    """Fails if the ledger breaks a promise."""
    check_ledger(json.loads((output / "ledger.json").read_text()))
    shared, sites = (
        json.loads(subprocess.check_output([evaluator, "evaluate", fleet, path, "--json"]))
        for path in (output / "policy.onnx", output)
    )
    return {"headroom_share": shared["headroom_share"], "site_cost_change_percent": sites["cost_change_percent"]}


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
    binary: Path,
    fleet: Path,
    output: Path,
    local_arguments: list[str],
    kill_round: int | None,
    show_phases: bool = False,
) -> dict[str, float]:
    peak_bytes, cpu_samples = {"replica": 0, "site": 0}, []
    started_at, earlier_cpu_seconds = time.monotonic(), get_child_cpu_seconds()
    command = [str(binary), "local", str(fleet), "--output", str(output), *local_arguments]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
        while process.poll() is None:
            cpu_samples.append(sample_cpu())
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
    if show_phases:
        print(json.dumps(measure_first_round(output, cpu_samples)), flush=True)
    summary = json.loads((output / "summary.json").read_text())
    uploads = json.loads((output / "ledger.json").read_text())["uploads"]
    return {
        "wall_seconds": wall_seconds,
        "cpu_seconds": get_child_cpu_seconds() - earlier_cpu_seconds,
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
    group = parser.add_mutually_exclusive_group()
    group.add_argument("--added-days", type=int, help="run a night without the last days first, then the following one")
    group.add_argument("--arithmetic", action="store_true", help="also time the same night in `pessimist compare`")
    parser.add_argument("--kill-leader-in-round", type=int, metavar="ROUND", help="send SIGKILL during its uploads")
    parser.add_argument("--phases", action="store_true", help="also print a line on the phases of the first round")
    arguments, local_arguments = parser.parse_known_args()
    binary, evaluator = arguments.binary.absolute(), (arguments.evaluator or arguments.binary).absolute()
    fleet = arguments.fleet.resolve()
    earlier_fleets = [prepare_earlier_fleet(fleet, arguments.added_days)] if arguments.added_days else []
    with tempfile.TemporaryDirectory() as directory:
        output = Path(directory)
        for task_directory in [*earlier_fleets, fleet]:
            results = measure_night(
                binary, task_directory, output, local_arguments, arguments.kill_leader_in_round, arguments.phases
            )
            results |= measure_quality(evaluator, fleet, output)
            if arguments.arithmetic:
                cpu_seconds = measure_arithmetic(binary, fleet, local_arguments)
                results["arithmetic_seconds"] = cpu_seconds / results["core_count"]
                results["wall_over_arithmetic"] = results["wall_seconds"] / results["arithmetic_seconds"]
            print(json.dumps({key: round(value, 3) for key, value in results.items()}), flush=True)


if __name__ == "__main__":
    main()
