"""Thousands of recording sites. One event loop cannot keep their timeouts, so they run in further processes.

Each process writes its own history beside the campaign's.
"""

import asyncio
import contextlib
import gc
import multiprocessing
import time
from collections import Counter
from dataclasses import dataclass
from multiprocessing.connection import Connection
from pathlib import Path

from tools.harness.https import create_tls_context

from .history import Recorder
from .http2 import Http2Client
from .site_history import SiteHistory
from .sites import Site
from .workload import Workload

SITES_PER_PROCESS = 250
# Every such site stays in the campaign's process, where it uses HTTP/1.1 and the scenarios can act on it.
LOCAL_SITE_INTERVAL = 50
FLEET_ROUNDS_PER_RUN = 8
FLEET_ROUND_TIMING = {
    "quorum_timeout_ms": 20_000,
    "straggler_cap_ms": 1000,
    "min_grace_ms": 100,
    "liveness_timeout_ms": 10_000,
}
UPDATE_INTERVAL_SECONDS = 0.2


class FleetSite(Site):
    poll_wait_ms = 5000
    max_training_seconds = 1.0


@dataclass
class SiteGroup:
    directory: Path
    index: int
    is_reliable_by_name: dict[str, bool]
    seed: int
    foreign_task: str | None


@dataclass
class Update:
    """What a real site learns from its polls and in a recovery. `None` instead of an update stops the sites."""

    addresses: dict[str, str]
    authority_pem: str


async def run_site_group(group: SiteGroup, pipe: Connection) -> Counter[str]:
    """Returns the counts of the client-side faults."""
    addresses: dict[str, str] = {}
    history, sites, authority_pem = SiteHistory(), list[Site](), ""
    with contextlib.closing(Recorder(group.directory / f"history-{group.index}.jsonl.gz")) as recorder:
        for name, is_reliable in group.is_reliable_by_name.items():
            tls_context = create_tls_context(group.directory / f"sites/{name}/credentials")
            client = Http2Client(name, tls_context, addresses, recorder)
            client.task = group.foreign_task
            sites.append(FleetSite(client, recorder, history, group.seed, is_reliable))
        gc.freeze()
        while update := await receive_update(pipe, recorder):
            addresses.clear()
            addresses.update(update.addresses)
            for site in sites:
                if update.authority_pem != authority_pem:
                    site.client.tls_context.load_verify_locations(cadata=update.authority_pem)
                site.start_cycles()
            authority_pem = update.authority_pem
        await asyncio.gather(*(site.abort_cycles() for site in sites))
        await asyncio.gather(*(site.client.close_session() for site in sites))
    return sum((site.fault_counts for site in sites), Counter())


async def receive_update(pipe: Connection, recorder: Recorder) -> Update | None:
    while not pipe.poll():
        deadline = time.monotonic() + UPDATE_INTERVAL_SECONDS
        await asyncio.sleep(UPDATE_INTERVAL_SECONDS)
        if (lag_seconds := time.monotonic() - deadline) > 1:
            recorder.record_event("lag", seconds=lag_seconds)
    update: Update | None = pipe.recv()
    return update


def run_site_process(group: SiteGroup, pipe: Connection) -> None:
    pipe.send(asyncio.run(run_site_group(group, pipe)))


class FleetWorkload(Workload):
    def _start_named_sites(self, is_reliable_by_name: dict[str, bool], seed: int) -> None:
        self.round_timing = FLEET_ROUND_TIMING
        items = list(is_reliable_by_name.items())
        super()._start_named_sites(dict(items[::LOCAL_SITE_INTERVAL]), seed)
        del items[::LOCAL_SITE_INTERVAL]
        self._authority_pem = self._read_authority()
        self._pipes: list[Connection] = []
        context, process_count = multiprocessing.get_context("spawn"), -(-len(items) // SITES_PER_PROCESS)
        for index in range(process_count):
            group = SiteGroup(self._directory, index, dict(items[index::process_count]), seed, self.foreign_task)
            pipe, child_pipe = context.Pipe()
            context.Process(target=run_site_process, args=(group, child_pipe), daemon=True).start()
            child_pipe.close()
            self._pipes.append(pipe)
        self._updates = asyncio.create_task(self._send_updates())

    def _read_authority(self) -> str:
        return (self._get_credentials_directory("operator") / "ca.pem").read_text()

    async def _send_updates(self) -> None:
        sent_update = None
        while True:
            if (update := Update(dict(self.site_addresses), self._authority_pem)) != sent_update:
                for pipe in self._pipes:
                    pipe.send(update)
                sent_update = update
            await asyncio.sleep(UPDATE_INTERVAL_SECONDS)

    def trust_new_authority(self) -> None:
        super().trust_new_authority()
        self._authority_pem = self._read_authority()

    async def repeat_runs(self) -> None:
        while True:
            async with self.run_lock:
                await self.start_run(FLEET_ROUNDS_PER_RUN)
            await self.wait_for_run_end()

    async def stop_sites(self) -> Counter[str]:
        """Raises `EOFError` or `OSError` if a process has failed."""
        counts = await super().stop_sites()
        if self.sites:
            self._updates.cancel()
            pipes, self._pipes = self._pipes, []
            for pipe in pipes:
                pipe.send(None)
            for pipe in pipes:
                counts += await asyncio.to_thread(pipe.recv)
        return counts
