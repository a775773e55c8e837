"""Measures how long rounds stall, although a majority is available, under a seeded schedule of faults.

python -m tools.fault_test.availability --binary target/release/pessimist --fault crash --replicas 3 --seed 1

With `--fault leader`, it instead impairs the leader in each way in turn, and fails after 30 s without a new version.
"""

import argparse
import asyncio
import contextlib
import itertools
import json
import random
import signal
import statistics
import sys
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

from .checker import RECOVERY_TIMEOUT_SECONDS
from .deployment import Deployment, enrol_sites
from .history import Json, Recorder
from .impaired_leader import LEADER_FAULTS, UNREADY_FAULTS, impair_replica
from .relay import list_all_flows
from .workload import Workload

AGENT_NAMES = [f"agent-{index}" for index in range(4)]
STALL_SECONDS = 5.0
MEAN_UPTIME_SECONDS = 90
MAX_DOWNTIME_SECONDS = 60
LEADER_FAULT_SECONDS = RECOVERY_TIMEOUT_SECONDS + 5
# Without a delay in the reference command, the rounds would occupy every core.
CHECK_SCRIPT = 'node=${PWD%/disk/data/*}; [ ! -e "$1/broken-${node##*/}" ] && sleep 0.3 && echo 1\n'

# Each element has a time in seconds, and the indexes of the replicas that are faulty from then on. The last is the end.
Schedule = list[tuple[float, frozenset[int]]]
Interval = tuple[float, float]


def draw_crashes(generator: random.Random, replica_count: int, seconds: float) -> Schedule:
    """Each replica fails independently, so sometimes no majority runs."""
    changes = []
    for index in range(replica_count):
        offset = 0.0
        while offset < seconds:
            for duration in (
                generator.expovariate(1 / MEAN_UPTIME_SECONDS),
                generator.uniform(1, MAX_DOWNTIME_SECONDS),
            ):
                offset += duration
                changes.append((offset, index))
    schedule: Schedule = [(0, frozenset())]
    for offset, index in sorted(changes):
        if offset < seconds:
            schedule.append((offset, schedule[-1][1] ^ {index}))
    return [*schedule, (seconds, frozenset())]


def draw_minorities(generator: random.Random, replica_count: int, seconds: float) -> Schedule:
    """One largest minority follows another, in half of the cases without a gap."""
    schedule: Schedule = []
    offset = 0.0
    while offset < seconds:
        schedule.append((offset, frozenset(generator.sample(range(replica_count), (replica_count - 1) // 2))))
        offset += generator.uniform(1, MAX_DOWNTIME_SECONDS)
        if generator.random() < 0.5 and offset < seconds:
            schedule.append((offset, frozenset()))
            offset += generator.uniform(0, 3)
    return [*schedule, (seconds, frozenset())]


SCHEDULES = {"crash": draw_crashes, "power-loss": draw_crashes, "partition": draw_minorities, "pause": draw_minorities}


def apply_change(deployment: Deployment, fault: str, previous: frozenset[int], faulty: frozenset[int]) -> None:
    replicas = list(deployment.replicas.values())
    if fault == "partition":
        names = [replicas[index].name for index in faulty]
        flows = list_all_flows(names, [name for name in deployment.replicas if name not in names])
        deployment.network.replace_blocked_flows(flows)
        return
    for index in faulty - previous:
        if fault == "pause":
            replicas[index].send_signal(signal.SIGSTOP)
        elif fault == "crash":
            replicas[index].crash_process()
        else:
            replicas[index].lose_power()
    for index in previous - faulty:
        if fault == "pause":
            replicas[index].send_signal(signal.SIGCONT)
        else:
            replicas[index].start_process()


def find_majority_intervals(schedule: Schedule, replica_count: int) -> Iterator[Interval]:
    """Yields, for each majority, the periods in which all its members are available."""
    for majority in itertools.combinations(range(replica_count), replica_count // 2 + 1):
        steps = [
            (faulty.isdisjoint(majority), start, end) for (start, faulty), (end, _) in itertools.pairwise(schedule)
        ]
        for is_available, group in itertools.groupby(steps, lambda step: step[0]):
            if is_available:
                period = list(group)
                yield period[0][1], period[-1][2]


def merge_intervals(intervals: list[Interval]) -> list[Interval]:
    merged: list[Interval] = []
    for start, end in sorted(intervals):
        if merged and start < merged[-1][1]:
            merged[-1] = merged[-1][0], max(end, merged[-1][1])
        else:
            merged.append((start, end))
    return merged


def summarize_stalls(schedule: Schedule, replica_count: int, progress_times: list[float]) -> Json:
    """A stall is a period above `STALL_SECONDS` in which one majority is available and there is no progress."""
    intervals, gaps = list(find_majority_intervals(schedule, replica_count)), list[Interval]()
    for start, end in intervals:
        gaps += itertools.pairwise([start, *(offset for offset in progress_times if start < offset < end), end])
    stalls = merge_intervals([(start, end) for start, end in gaps if end - start > STALL_SECONDS])
    available_seconds = sum(end - start for start, end in merge_intervals(intervals))
    return {
        "available_seconds": round(available_seconds),
        "stalled_percent": round(100 * sum(end - start for start, end in stalls) / available_seconds, 1),
        "longest_gap_seconds": round(max(end - start for start, end in gaps), 1),
        "stalls": [[round(start, 1), round(end, 1)] for start, end in stalls],
    }


async def measure_commit_ms(workload: Workload) -> float:
    """Returns the median duration of a request that commits one entry, through the test's relays."""
    leader, durations = (await workload.wait_for_status(lambda status: status["leader"]))["leader"], []
    for index in range(200):
        start = time.monotonic()
        reply = await workload.operator.call_node(leader, "PUT", "/v1/release-hold", request={"held": index % 2 == 0})
        if reply.status not in (200, 204):
            raise RuntimeError(f"PUT /v1/release-hold returned {reply.status}")
        durations.append(time.monotonic() - start)
    return round(1000 * statistics.median(durations), 2)


async def run_schedule(
    deployment: Deployment, workload: Workload, fault: str, schedule: Schedule
) -> dict[str, list[float]]:
    """Returns when each version was first seen, and when linearizable reads succeeded, which need no site."""
    start, first_seen, read_times = time.monotonic(), dict[int, float](), list[float]()

    async def observe_versions(name: str) -> None:
        while True:
            if (reply := await workload.operator.call_node(name, "GET", "/v1/status")).status == 200:
                read_times.append(time.monotonic() - start)
                first_seen.setdefault(reply.body["state"]["next_version"], read_times[-1])
            await asyncio.sleep(0.2)

    observers = [asyncio.create_task(observe_versions(name)) for name in deployment.replicas]
    for (_, previous), (offset, faulty) in itertools.pairwise([(0.0, frozenset[int]()), *schedule]):
        await asyncio.sleep(start + offset - time.monotonic())
        for replica in deployment.replicas.values():
            if replica.child and replica.has_exited():
                raise RuntimeError(f"{replica.name} exited with {replica.child.returncode}")
        apply_change(deployment, fault, previous, faulty)
    for observer in observers:
        observer.cancel()
    return {"rounds": sorted(first_seen.values()), "reads": read_times}


async def measure_leader_fault(
    deployment: Deployment, workload: Workload, fault: str, generator: random.Random
) -> Json:
    """Returns the longest time without a new version on the other replicas, while the fault lasts."""
    async with asyncio.timeout(120):
        await workload.wait_until_ready()
        await workload.wait_for_publication()
    await asyncio.sleep(generator.uniform(0, 1))
    leader = deployment.replicas[(await workload.wait_for_status(lambda status: status["leader"]))["leader"]]
    others = [name for name in deployment.replicas if name != leader.name]
    with impair_replica(deployment, leader, fault):
        times, next_version = [time.monotonic()], None
        while time.monotonic() < times[0] + LEADER_FAULT_SECONDS:
            reply = await workload.operator.call_node(generator.choice(others), "GET", "/v1/status", timeout_seconds=1)
            if reply.status == 200 and reply.body["state"]["next_version"] != next_version:
                times += [time.monotonic()] * (next_version is not None)
                next_version = reply.body["state"]["next_version"]
            await asyncio.sleep(0.1)
        gap_seconds = max(end - start for start, end in itertools.pairwise([*times, time.monotonic()]))
        is_ready = (await workload.operator.call_node(leader.name, "GET", "/v1/ready")).status == 204
    if leader.has_exited():
        leader.start_process()
    has_passed = gap_seconds <= RECOVERY_TIMEOUT_SECONDS and not (is_ready and fault in UNREADY_FAULTS)
    result = {"longest_gap_seconds": round(gap_seconds, 1), "version_count": len(times) - 1, "is_ready": is_ready}
    return result | {"has_passed": has_passed}


async def measure_availability(arguments: argparse.Namespace, directory: Path) -> Json:
    generator = random.Random(arguments.seed)
    async with contextlib.AsyncExitStack() as stack:
        recorder = stack.enter_context(contextlib.closing(Recorder(directory / "history.jsonl.gz")))
        deployment = Deployment(arguments.binary.resolve(), directory, recorder)
        stack.callback(deployment.stop_processes)
        deployment.has_archive = not arguments.no_archive
        await deployment.start_cluster(arguments.replicas, score_sign=1)
        workload = Workload(directory, deployment.addresses, recorder, len(AGENT_NAMES), AGENT_NAMES)
        stack.push_async_callback(workload.close_clients)
        async with asyncio.timeout(120):
            await workload.wait_until_ready()
            await asyncio.to_thread(deployment.cluster.activate_task, {"check.sh": CHECK_SCRIPT})
            commit_ms = await measure_commit_ms(workload)
            await enrol_sites(deployment.binary, directory, AGENT_NAMES)
            for name in AGENT_NAMES:
                deployment.start_agent(name)
            await workload.start_run(round_count=10_000)
            await workload.wait_for_publication()
        if arguments.fault == "leader":
            faults = [fault for fault in LEADER_FAULTS if deployment.has_archive or fault != "failing archive"]
            results = {fault: await measure_leader_fault(deployment, workload, fault, generator) for fault in faults}
        else:
            schedule = SCHEDULES[arguments.fault](generator, arguments.replicas, arguments.seconds)
            progress_times = await run_schedule(deployment, workload, arguments.fault, schedule)
            results = {
                kind: summarize_stalls(schedule, arguments.replicas, times) for kind, times in progress_times.items()
            }
        async with asyncio.timeout(300):
            await workload.wait_until_ready()
            await workload.cancel_run()
            await deployment.run_operator_command("audit")
    has_passed = all(result.get("has_passed", True) for result in results.values())
    return {"commit_ms": commit_ms, **results, "has_passed": has_passed}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/pessimist")
    parser.add_argument("--fault", choices=[*SCHEDULES, "leader"], default="crash")
    parser.add_argument("--replicas", type=int, choices=(3, 5), default=3)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--seconds", type=float, default=900)
    parser.add_argument("--no-archive", action="store_true")
    parser.add_argument("--directory", type=Path, help="a new directory in which the logs are kept")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as temporary_directory:
        directory = (arguments.directory or Path(temporary_directory, "cluster")).resolve()
        directory.mkdir(parents=True)
        result = asyncio.run(measure_availability(arguments, directory))
    print(json.dumps(result))
    return int(not result["has_passed"])


if __name__ == "__main__":
    sys.exit(main())
