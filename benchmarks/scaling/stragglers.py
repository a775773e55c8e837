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
import time
from collections import Counter
from collections.abc import Iterator
from datetime import datetime
from pathlib import Path
from typing import Any

from cluster import Cluster
from processes import Runner

SPEED_SPREAD = 20
FASTEST_CPU_SHARE = 0.4
PERIOD_SECONDS = 0.25
CYCLE_END_MESSAGES = ("upload acknowledged", "abandoned the round")


class Link:
    """One direction of a site's link, which its connections share."""

    def __init__(self, megabits_per_second: float) -> None:
        self.seconds_per_byte = 8e-6 / megabits_per_second
        self.free_at = 0.0

    async def copy_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while data := await reader.read(1 << 14):
                self.free_at = max(self.free_at, time.monotonic()) + len(data) * self.seconds_per_byte
                await asyncio.sleep(self.free_at - time.monotonic())
                writer.write(data)
                await writer.drain()


async def start_proxy(megabits_per_second: float) -> int:
    """Returns the port of a CONNECT proxy to loopback."""
    uplink, downlink = Link(megabits_per_second), Link(megabits_per_second)

    async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        with contextlib.suppress(OSError, EOFError, asyncio.CancelledError), contextlib.closing(writer):
            port = int((await reader.readuntil(b"\r\n\r\n")).split()[1].split(b":")[1])
            node_reader, node_writer = await asyncio.open_connection("127.0.0.1", port)
            writer.write(b"HTTP/1.1 200 OK\r\n\r\n")
            await asyncio.gather(uplink.copy_bytes(reader, node_writer), downlink.copy_bytes(node_reader, writer))

    return int((await asyncio.start_server(relay_connection, "127.0.0.1")).sockets[0].getsockname()[1])


async def throttle_process(process: subprocess.Popen[bytes], cpu_share: float) -> None:
    await asyncio.sleep(random.uniform(0, PERIOD_SECONDS))
    while True:
        process.send_signal(signal.SIGSTOP)
        await asyncio.sleep(PERIOD_SECONDS * (1 - cpu_share))
        process.send_signal(signal.SIGCONT)
        await asyncio.sleep(PERIOD_SECONDS * cpu_share)


async def run_night(cluster: Cluster, sites: list[Path], arguments: argparse.Namespace) -> None:
    runner, generator = cluster.runner, random.Random(arguments.seed)
    profiles = [(float(SPEED_SPREAD), 1.0), (1.0, 100.0)]
    profiles += [(SPEED_SPREAD ** generator.random(), 100 ** generator.random()) for _ in sites[2:]]
    with contextlib.ExitStack() as stack:
        for log, (slowdown, megabits_per_second) in zip(sites, profiles, strict=True):
            config = f'logs = ["{log}"]\nproxy = "http://127.0.0.1:{await start_proxy(megabits_per_second)}"'
            await asyncio.to_thread(cluster.enrol_site, log.stem, log.stem, config)
            agent = runner.start_process(f"site --config {log.stem}.toml --log-format json 2>{log.stem}.log")
            stack.enter_context(agent)
            stack.callback(agent.kill)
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


def summarize_night(cluster: Cluster, sites: list[Path]) -> dict[str, object]:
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
        cluster = Cluster(Runner(arguments.binary.resolve(), Path(directory)))
        cluster.runner.run_command(f"generate fleet --sites {arguments.site_count} --scale 0.02")
        sites = sorted(Path(directory).glob("fleet/sites/*"))
        with cluster.run_replicas():
            asyncio.run(run_night(cluster, sites, arguments))
            print(json.dumps(summarize_night(cluster, sites)))


if __name__ == "__main__":
    main()
