"""The load for replicas on other machines, where the faults are injected by other means."""

import asyncio
import contextlib
import tomllib
from pathlib import Path

from .campaign import HISTORY_NAME
from .deployment import enrol_sites
from .history import Recorder
from .workload import Workload, list_site_names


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
        while not timer.done():
            await workload.start_run()
            run = (await workload.wait_for_run_end())["run"]
            message = f"run {run['run']} {run['status']}: {run['published_count']} of {run['round_count']} published"
            print(message, flush=True)
            if run["status"] != "completed":
                recorder.record_event("unmet", promise="liveness", message=message)
        await workload.stop_sites()
        await workload.record_audit(scores={})
        await workload.close()
