"""Faults in which the replicas get more requests than they can serve."""

import asyncio
import contextlib
import itertools
import json
import resource
import signal
import subprocess
import sys
import time
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

from .flood import MODES, list_operations
from .injector import Injector
from .operations import expect_new_round_published
from .processes import Replica
from .scenarios import Scenario, list_names

# How far a replica's private memory may grow during a flood.
MEMORY_HEADROOM_BYTES = 256 << 20
FLOOD_PASS_TIMEOUT_SECONDS = 120
MEASURED_ROUND_COUNT = 3
# A throttled replica runs for the first of these times, and is stopped for the second.
RUN_SECONDS, STOP_SECONDS = 0.02, 0.06


@contextlib.contextmanager
def limit_memory(replica: Replica) -> Iterator[None]:
    assert replica.child
    pid = replica.child.pid
    data_bytes = 1024 * int(Path(f"/proc/{pid}/status").read_text().split("VmData:")[1].split()[0])
    limits = resource.prlimit(pid, resource.RLIMIT_DATA)
    resource.prlimit(pid, resource.RLIMIT_DATA, (data_bytes + MEMORY_HEADROOM_BYTES, limits[1]))
    try:
        yield
    finally:
        # The injector reports a replica that has exited.
        with contextlib.suppress(ProcessLookupError):
            resource.prlimit(pid, resource.RLIMIT_DATA, limits)


@contextlib.asynccontextmanager
async def run_flood(injector: Injector, mode: str) -> AsyncIterator[None]:
    """Checks the replies of the flood's first pass, and lets it continue. The quorum does not need its site."""
    site = injector.workload.sites[-1].client.name
    # A node reads an upload's body only for a round that has none from the site.
    await injector.workload.sites[-1].abort_cycles()
    await expect_new_round_published(injector, f"without {site}")
    round_number = (await injector.workload.get_status())["state"]["last_round"]
    arguments = [mode, str(injector.deployment.directory / "sites" / site), str(round_number)]
    process = await asyncio.create_subprocess_exec(
        *(sys.executable, "-m", "tools.fault_test.flood", *arguments, *injector.deployment.addresses.values()),
        cwd=Path(__file__).parents[2],
        stdout=subprocess.PIPE,
    )
    try:
        assert process.stdout
        async with injector.expect_completion("api", f"a reply to each {mode} request", FLOOD_PASS_TIMEOUT_SECONDS):
            replies = json.loads(await process.stdout.readline())
        injector.workload.recorder.record_event("flood", mode=mode, replies=replies)
        for operation in list_operations(site, round_number):
            name = f"{operation.method} {operation.path}"
            is_refusal_due = mode == "oversized" and operation.has_body
            for code in replies[name]:
                is_valid = not (code.isdigit() or code == "internal" or (code == "ok" and is_refusal_due))
                injector.require_condition(is_valid, "api", f"the {mode} request {name} got the reply {code}")
        yield
    finally:
        with contextlib.suppress(ProcessLookupError):
            process.kill()
        await process.wait()
        injector.workload.sites[-1].start_cycles()


async def measure_rounds(injector: Injector, condition: str) -> None:
    start = time.monotonic()
    for _ in range(MEASURED_ROUND_COUNT):
        await expect_new_round_published(injector, condition)
    injector.workload.recorder.record_event("rounds", condition=condition, seconds=time.monotonic() - start)


async def flood_from_one_site(injector: Injector) -> None:
    """One site sends oversized, unfinished, unread and repeated requests, while each replica's memory is limited."""
    await injector.begin_fault([injector.workload.sites[-1].client.name])
    await measure_rounds(injector, "before the flood")
    with contextlib.ExitStack() as stack:
        for replica in injector.replicas:
            stack.enter_context(limit_memory(replica))
        for mode in MODES:
            async with run_flood(injector, mode):
                await measure_rounds(injector, f"beside a flood of {mode} requests")


async def throttle_replicas(replicas: list[Replica]) -> None:
    try:
        for signal_number, seconds in itertools.cycle([(signal.SIGSTOP, STOP_SECONDS), (signal.SIGCONT, RUN_SECONDS)]):
            for replica in replicas:
                replica.send_signal(signal_number)
            await asyncio.sleep(seconds)
    finally:
        for replica in replicas:
            replica.send_signal(signal.SIGCONT)


async def expect_upload_to_new_round(injector: Injector) -> None:
    async with injector.expect_completion("liveness", "an upload to a new round of the overloaded replicas", 60):
        last_round = (await injector.workload.get_status())["state"]["last_round"]
        await injector.workload.wait_for_status(
            lambda status: (
                status["round"] and status["round"]["round"] > last_round and status["round"]["reported_count"]
            )
        )


async def overload_replicas(injector: Injector) -> None:
    """Every replica runs for a quarter of the time, as under a CPU quota, beside a flood of valid requests."""
    await injector.begin_fault(list_names(injector.replicas))
    throttle = asyncio.create_task(throttle_replicas(injector.replicas))
    try:
        async with run_flood(injector, "repeated"):
            # Whether a round reaches its quorum within its timeout depends on the machine's speed.
            for _ in range(MEASURED_ROUND_COUNT):
                await expect_upload_to_new_round(injector)
    finally:
        throttle.cancel()
        await asyncio.wait([throttle])


OVERLOAD_SCENARIOS: dict[str, Scenario] = {
    scenario.__name__: scenario for scenario in (flood_from_one_site, overload_replicas)
}
