"""Times a night of real agents whose speeds differ 20 times and whose links carry 1 to 100 Mbit/s.

Each agent is stopped for a share of every period, and reaches the replicas through its own throttling proxy.
A round's target is the longer of its quorum's time and half the slowest cycle that overlaps it.
"""

import argparse
import asyncio
import contextlib
import json
import random
import signal
import statistics
import subprocess
import tempfile
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from tools.harness.proxy import SiteProxy

from .cluster import TimedCluster
from .processes import Runner

SPEED_SPREAD = 20
FASTEST_CPU_SHARE = 0.4
PERIOD_SECONDS = 0.25
CYCLE_END_MESSAGES = ("upload acknowledged", "abandoned the round")


async def throttle_process(process: subprocess.Popen[bytes], cpu_share: float) -> None:
    await asyncio.sleep(random.uniform(0, PERIOD_SECONDS))
    while True:
        process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(PERIOD_SECONDS * (1 - cpu_share))
        process.send_signal(signal.SIGCONT)
        await asyncio.sleep(PERIOD_SECONDS * cpu_share)


async def run_night(cluster: TimedCluster, sites: list[Path], arguments: argparse.Namespace) -> None:
    runner, generator = cluster.runner, random.Random(arguments.seed)
    profiles = [(float(SPEED_SPREAD), 1.0), (1.0, 100.0)]
    profiles += [(SPEED_SPREAD ** generator.random(), 100 ** generator.random()) for _ in sites[2:]]
    with contextlib.ExitStack() as stack:
        for log, (slowdown, megabits_per_second) in zip(sites, profiles, strict=True):
            routes = {address: address for address in cluster.addresses.values()}
            proxy = stack.enter_context(SiteProxy(routes, "site:password", 125_000 * megabits_per_second))
            config = f'logs = ["{log}"]\nproxy = "http://site:password@{proxy.address}"'
            await asyncio.to_thread(cluster.time_enrolment, log.stem, config)
            cluster.start_agent(log.stem, "--log-format", "json")
            agent = cluster.processes[log.stem]
            stack.callback(cluster.kill_process, log.stem)
            stack.callback(asyncio.create_task(throttle_process(agent, FASTEST_CPU_SHARE / slowdown)).cancel)
        await asyncio.to_thread(runner.run_command, f"runs start --wait --rounds {arguments.round_count}")


def list_cycles(log_path: Path, rounds: list[Any]) -> Iterator[tuple[float, float]]:
    """Yields the start and the end of each of a site's cycles, in Unix milliseconds."""
    end_ms = 0.0
    for event in map(json.loads, log_path.read_text().splitlines()):
        if event["fields"]["message"].startswith(CYCLE_END_MESSAGES):
            start_ms = max(end_ms, rounds[event["fields"]["round"] - 1]["opened_at_ms"])
            end_ms = 1000 * datetime.fromisoformat(event["timestamp"]).timestamp()
            yield start_ms, end_ms


def summarize_night(cluster: TimedCluster, sites: list[Path]) -> dict[str, object]:
    rounds = cluster.send_request("operator", "GET", "/v1/rounds").parse_json()
    cycles = [cycle for log in sites for cycle in list_cycles(cluster.runner.directory / f"{log.stem}.log", rounds)]
    ratios = []
    for record in rounds:
        opened_ms, closed_ms = record["opened_at_ms"], record["closed_at_ms"]
        slowest_ms = max(end - start for start, end in cycles if start < closed_ms and end > opened_ms)
        ratios.append((closed_ms - opened_ms) / max(record["quorum_at_ms"] - opened_ms, slowest_ms / 2))
    versions = cluster.send_request("operator", "GET", "/v1/ledger").parse_json()["versions"]
    merged_counts = Counter(upload["site"] for version in versions for upload in version["uploads"])
    return {
        "night_seconds": (rounds[-1]["closed_at_ms"] - rounds[0]["opened_at_ms"]) // 1000,
        "mean_ratio": round(statistics.mean(ratios), 2),
        "max_ratio": round(max(ratios), 2),
        "rounds_above_1.25": [number for number, ratio in enumerate(ratios, 1) if ratio > 1.25],
        "least_merged_share": min(merged_counts[log.stem] for log in sites) / len(rounds),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--site-count", type=int, default=24, help="allow a core for every six sites")
    parser.add_argument("--round-count", type=int, default=40)
    parser.add_argument("--seed", type=int, default=0)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        cluster = TimedCluster(Runner(arguments.binary.resolve(), Path(directory)))
        cluster.runner.run_command(f"generate fleet --sites {arguments.site_count} --scale 0.02")
        sites = sorted(Path(directory).glob("fleet/sites/*"))
        with cluster.run_replicas():
            asyncio.run(run_night(cluster, sites, arguments))
            print(json.dumps(summarize_night(cluster, sites)))


if __name__ == "__main__":
    main()
