"""Faults that last until `status`, `nodes list`, readiness and the metrics must name them."""

import asyncio
import json
import re
import signal
import time

from .health_checker import find_health_errors
from .history import Json
from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .relay import list_all_flows
from .scenarios import Scenario, kill_processes, list_names, start_processes

REPORT_TIMEOUT_SECONDS = 15


def summarize_health(health: Json) -> Json:
    return {"is_ready": health["is_ready"], "kinds": [problem["kind"] for problem in health["problems"]]}


async def collect_reports(injector: Injector) -> Json:
    reports: Json = {source: {} for source in ("status", "nodes list", "/v1/health", "/v1/ready", "/metrics")}

    async def read_command(command: str) -> None:
        result = await asyncio.to_thread(injector.deployment.cluster.run_process, *command.split(), "--json")
        # An error's object follows the report of a `status` without a quorum.
        output = json.JSONDecoder().raw_decode(result.stdout)[0]
        for node in output.get("node_health", []) if isinstance(output, dict) else output:
            if health := node["health"]:
                reports[command][health["name"]] = summarize_health(health)

    async def read_endpoint(node: str, path: str) -> None:
        reply = await injector.workload.operator.call_node(node, "GET", path)
        if reply.status and path == "/v1/ready":
            reports[path][node] = {"is_ready": reply.status == 204}
        elif reply.status == 200 and path == "/v1/health":
            reports[path][node] = summarize_health(reply.body)
        elif reply.status == 200:
            kinds = re.findall(r'(?m)^pessimist_node_problem\{kind="(\w+)"\} 1', reply.data.decode())
            reports[path][node] = {"is_ready": b"\npessimist_node_ready 1" in reply.data, "kinds": kinds}

    reads = [read_endpoint(node, path) for node in injector.deployment.replicas for path in reports if "/" in path]
    await asyncio.gather(read_command("status"), read_command("nodes list"), *reads)
    return reports


async def expect_problems(injector: Injector, problems: dict[str, list[Replica]]) -> None:
    """Records what each source says about `problems`, by kind, at the end of the timeout."""
    deadline = time.monotonic() + REPORT_TIMEOUT_SECONDS
    expected = {replica.name: [kind for kind in problems if replica in problems[kind]] for replica in injector.replicas}
    if problems:
        # The first correct report would not show whether it stays correct.
        await asyncio.sleep(REPORT_TIMEOUT_SECONDS)
    while True:
        is_last = time.monotonic() >= deadline
        event = {"name": injector.fault_name, "expected": expected, "reports": await collect_reports(injector)}
        if is_last or not any(find_health_errors(event)):
            return injector.workload.recorder.record_event("health", **event)
        await asyncio.sleep(0.5)


async def report_lost_quorum(injector: Injector) -> None:
    """A majority is dead, or every replica is cut off from every other."""
    network, names = injector.deployment.network, list_names(injector.replicas)
    killed = injector.random.choice([[], injector.random.sample(injector.replicas, injector.minority_size + 1)])
    await injector.correct_clocks()
    await injector.begin_fault(names)
    kill_processes(killed)
    network.block_flows([] if killed else list_all_flows(names, names))
    await expect_problems(injector, {"down": killed, "no_quorum": injector.list_others(killed)})
    network.heal_partition(drops_held_bytes=True)
    start_processes(killed)
    await expect_problems(injector, {})


async def report_partial_partition(injector: Injector) -> None:
    """The followers reach only the leader."""
    await injector.correct_clocks()
    followers = injector.list_others([await injector.find_leader()])
    await injector.begin_fault(list_names(followers))
    injector.deployment.network.block_flows(list_all_flows(list_names(followers), list_names(followers)))
    await expect_problems(injector, {"unreachable_peers": followers})
    await expect_new_round_published(injector, "while the followers reach only the leader")
    injector.deployment.network.heal_partition(drops_held_bytes=injector.random.random() < 0.5)
    await expect_problems(injector, {})


async def choose_faulty_disks(injector: Injector) -> list[Replica]:
    await injector.correct_clocks()
    await injector.wait_for_repair()
    minority = await injector.choose_minority()
    targets = injector.random.choice([minority, injector.list_others(minority), injector.replicas])
    await injector.begin_fault(list_names(targets))
    return targets


async def expect_disk_problem(injector: Injector, kind: str, targets: list[Replica], has_quorum: bool) -> None:
    is_minority, others = len(targets) <= injector.minority_size, injector.list_others(targets)
    consequence = {} if is_minority else {"too_few_disks" if has_quorum else "no_quorum": others}
    await expect_problems(injector, {kind: targets} | consequence)
    if is_minority:
        await expect_new_round_published(injector, f"with {kind} on {list_names(targets)}")


async def report_full_disks(injector: Injector) -> None:
    """Less than the reserve is free, so Raft continues and only uploads are refused."""
    targets = await choose_faulty_disks(injector)
    for replica in targets:
        replica.fill_disk(64 << 20)
    await expect_disk_problem(injector, "disk_full", targets, has_quorum=True)
    for replica in targets:
        replica.free_disk()
    await expect_problems(injector, {})


async def fail_fsync(injector: Injector) -> None:
    targets, leader = await choose_faulty_disks(injector), await injector.find_leader()
    for replica in targets:
        replica.fsync_failure_path.touch()
    # Without a write to its log, Raft would keep a quorum that has only failing disks.
    await injector.workload.operator.call_node(
        leader.name, "PUT", "/v1/release-hold", request={"held": False}, timeout_seconds=0.5
    )
    await expect_disk_problem(injector, "disk_failing", targets, has_quorum=False)
    for replica in targets:
        replica.fsync_failure_path.unlink()
    await expect_problems(injector, {})


async def lose_unsynced_writes(injector: Injector) -> None:
    """fsync fails everywhere, and every disk then loses all writes since. None of them may have been acknowledged."""
    await injector.wait_for_repair()
    await injector.begin_fault(list_names(injector.replicas))
    for replica in injector.replicas:
        replica.fsync_failure_path.touch()
        replica.send_signal(signal.SIGSTOP)
    await asyncio.gather(*(replica.take_snapshot() for replica in injector.replicas))
    await injector.hold_fault(3, 5)
    kill_processes(injector.replicas)
    for replica in injector.replicas:
        await replica.roll_back_disk()
        replica.fsync_failure_path.unlink()
    start_processes(injector.replicas)


HEALTH_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario
    for scenario in (report_lost_quorum, report_partial_partition, report_full_disks, fail_fsync, lose_unsynced_writes)
}
