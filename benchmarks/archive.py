"""Measures what an archive in SeaweedFS costs a round, at several round trips.

python -m benchmarks.archive --binary target/release/pessimist
"""

import argparse
import asyncio
import contextlib
import itertools
import statistics
import tempfile
from pathlib import Path

from tools.fault_test.deployment import Deployment, enrol_sites
from tools.fault_test.history import Recorder
from tools.fault_test.workload import Workload
from tools.harness.s3 import CREDENTIALS, S3Link, S3Server


async def measure_round_seconds(workload: Workload, round_count: int) -> float:
    """Returns the median time between two publications."""
    await workload.start_run(round_count=round_count)
    await workload.wait_for_status(lambda status: not status["state"]["active_run"])
    times = sorted(manifest["published_at_ms"] for manifest in await workload.list_manifests())[-round_count:]
    return float(statistics.median(later - earlier for earlier, later in itertools.pairwise(times)) / 1000)


async def compare_archives(arguments: argparse.Namespace, directory: Path) -> None:
    async with contextlib.AsyncExitStack() as stack:
        server = stack.enter_context(S3Server(directory / "seaweedfs"))
        link = stack.enter_context(S3Link(server))
        recorder = stack.enter_context(contextlib.closing(Recorder(directory / "history.jsonl.gz")))
        deployment = Deployment(arguments.binary.resolve(), directory, recorder)
        stack.callback(deployment.stop_processes)
        deployment.cluster.environment = dict(CREDENTIALS)
        await deployment.start_cluster(3, score_sign=1)
        names = [f"agent-{index}" for index in range(arguments.sites)]
        workload = Workload(directory, deployment.addresses, recorder, len(names), names)
        stack.push_async_callback(workload.close_clients)
        await workload.wait_until_ready()
        await asyncio.to_thread(deployment.cluster.activate_task, {"check.sh": "echo 1\n"})
        await enrol_sites(deployment.binary, directory, names)
        for name in names:
            deployment.start_agent(name)
        for _, round_trip_ms in itertools.product(range(arguments.repeats), [None, 0, 50]):
            link.round_trip_seconds = (round_trip_ms or 0) / 1000
            command = ["detach"] if round_trip_ms is None else ["attach", server.get_url("cluster", link.port)]
            await deployment.run_operator_command("archive", *command)
            seconds = await measure_round_seconds(workload, arguments.rounds)
            print(f"{'no archive' if round_trip_ms is None else f'{round_trip_ms} ms'}: {seconds:.3f} s", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/pessimist")
    parser.add_argument("--sites", type=int, default=12)
    parser.add_argument("--rounds", type=int, default=15)
    parser.add_argument("--repeats", type=int, default=3)
    with tempfile.TemporaryDirectory() as directory:
        asyncio.run(compare_archives(parser.parse_args(), Path(directory)))


if __name__ == "__main__":
    main()
