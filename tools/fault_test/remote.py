"""The load for replicas on other machines, where the faults are injected by other means."""

import asyncio
import contextlib
import time
import tomllib
from pathlib import Path

from .campaign import HISTORY_NAME
from .checker import RECOVERY_TIMEOUT_SECONDS
from .deployment import enrol_sites
from .history import Recorder
from .workload import Workload, list_site_names


async def monitor_publications(workload: Workload) -> None:
    """The times of the heals are unknown here, so the limit applies to every interval, fault included."""
    longest_seconds = 0.0
    while True:
        started = time.monotonic()
        try:
            async with asyncio.timeout(RECOVERY_TIMEOUT_SECONDS):
                await workload.wait_for_publication()
        except TimeoutError:
            message = f"nothing was published for {RECOVERY_TIMEOUT_SECONDS} s"
            workload.recorder.record_event("unmet", promise="liveness", message=message)
        if (seconds := time.monotonic() - started) > longest_seconds:
            longest_seconds = seconds
            print(f"longest interval between publications so far: {seconds:.1f} s", flush=True)


async def record_remote_runs(binary: Path, directory: Path, site_count: int, seed: int, min_seconds: float) -> None:
    """Records complete runs for at least `min_seconds`. `directory` holds the output of `pessimist cluster create`."""
    replicas = tomllib.loads((directory / "cluster/operator/replicas.toml").read_text())
    addresses = {address: address for address in replicas["addresses"]}
    with contextlib.closing(Recorder(directory / HISTORY_NAME)) as recorder:
        workload = Workload(directory, addresses, recorder, site_count, agents=[])
        await workload.wait_until_ready()
        await enrol_sites(binary, directory, list_site_names(site_count))
        workload.start_sites(seed, score_sign=1)
        timer = asyncio.create_task(asyncio.sleep(min_seconds))
        monitor = asyncio.create_task(monitor_publications(workload))
        while not timer.done():
            await workload.start_run()
            run = (await workload.wait_for_run_end())["run"]
            message = f"run {run['run']} {run['status']}: {run['published_count']} of {run['round_count']} published"
            message += f" ({run['detail']})" if run.get("detail") else ""
            print(message, flush=True)
            if run["status"] != "completed":
                recorder.record_event("unmet", promise="liveness", message=message)
        monitor.cancel()
        await workload.stop_sites()
        await workload.record_audit(scores={})
        await workload.close_clients()
