"""The recording sites and operator. They need only credentials and addresses, so the replicas can be anywhere."""

import asyncio
import contextlib
import json
import math
import uuid
from collections import Counter
from collections.abc import AsyncIterator, Callable
from pathlib import Path

from .api import Client, create_tls_context
from .history import FORMAT_VERSION, Json, Recorder
from .sites import Site
from .task import LEARNER_SETTINGS, ROUND_TIMING, compute_policy_digest

ROUNDS_PER_RUN = 40
AUDIT_TIMEOUT_SECONDS = 30


def list_site_names(site_count: int) -> list[str]:
    return [f"site-{index:03}" for index in range(site_count)]


class Workload:
    def __init__(
        self, directory: Path, addresses: dict[str, str], recorder: Recorder, site_count: int, agents: list[str]
    ) -> None:
        """`site_count` includes `agents`, the sites that run as real processes."""
        self.recorder = recorder
        self.operator = Client("operator", create_tls_context(directory / "cluster/operator"), addresses, recorder)
        self.sites: list[Site] = []
        self.quorum_size = math.ceil(site_count * 3 / 5)
        self.learner_settings: Json = dict(LEARNER_SETTINGS)
        self._directory = directory
        self._site_count = site_count
        self._agents = agents
        self._run_lock = asyncio.Lock()

    def start_sites(self, seed: int, score_sign: int) -> None:
        setup = {"site_count": self._site_count, "agents": self._agents, "score_sign": score_sign}
        self.recorder.record_event("setup", format_version=FORMAT_VERSION, **setup)
        for index, name in enumerate(list_site_names(self._site_count - len(self._agents))):
            tls_context = create_tls_context(self._directory / "sites" / name / "credentials")
            client = Client(name, tls_context, self.operator.addresses, self.recorder)
            self.sites.append(Site(client, self.recorder, seed, is_reliable=index < self.quorum_size))
            self.sites[-1].start()

    async def get_status(self) -> Json:
        while (reply := await self.operator.call_cluster("GET", "/v1/status")).status != 200:
            await asyncio.sleep(0.1)
        return dict(reply.body)

    async def wait_for_status(self, predicate: Callable[[Json], object]) -> Json:
        while not predicate(status := await self.get_status()):
            await asyncio.sleep(0.1)
        return status

    async def wait_for_publication(self) -> Json:
        """Returns the first manifest seen that was published after this call began."""
        next_version = max((await self.get_status())["state"]["next_version"], 1)
        status = await self.wait_for_status(lambda status: status["state"]["next_version"] > next_version)
        return dict(status["latest_version"]["manifest"])

    async def wait_until_ready(self) -> None:
        for node in list(self.operator.addresses):
            while (await self.operator.call_node(node, "GET", "/v1/ready")).status != 204:
                await asyncio.sleep(0.1)

    def create_run_parameters(self, round_count: int) -> Json:
        settings = json.dumps(self.learner_settings)
        return {"round_count": round_count, "learner_settings": settings, "timing": ROUND_TIMING}

    async def start_run(self, round_count: int = ROUNDS_PER_RUN) -> None:
        request = {"request_id": str(uuid.uuid4()), "parameters": self.create_run_parameters(round_count)}
        await self.operator.call_cluster("POST", "/v1/runs", request=request)

    async def wait_for_run_end(self) -> Json:
        while (status := await self.get_status())["state"].get("active_run") is not None:
            await asyncio.sleep(0.3)
        return status

    async def repeat_runs(self) -> None:
        while True:
            async with self._run_lock:
                await self.start_run()
            await self.wait_for_run_end()

    @contextlib.asynccontextmanager
    async def pause_runs(self) -> AsyncIterator[None]:
        """Cancels the active run, and keeps `repeat_runs` from starting one. The caller must leave none active."""
        async with self._run_lock:
            await self.cancel_run()
            yield

    async def cancel_run(self) -> None:
        run = (await self.get_status())["state"]["last_run"]
        await self.operator.call_cluster("POST", f"/v1/runs/{run}/cancel")

    async def stop_sites(self) -> Counter[str]:
        """Returns the counts of the client-side faults."""
        await asyncio.gather(*(site.kill() for site in self.sites))
        return sum((site.fault_counts for site in self.sites), Counter())

    async def record_audit(self, scores: dict[str, str]) -> None:
        """Asks each node for the ledger, and for every version's manifest, model, upload list and policy."""
        self.recorder.record_event("audit", nodes=list(self.operator.addresses), scores=scores)
        version_count = (await self.get_status())["state"]["next_version"]

        async def download_file(node: str, path: str, query: Json | None = None) -> bytes:
            async with asyncio.timeout(AUDIT_TIMEOUT_SECONDS):
                while not (
                    reply := await self.operator.call_node(node, "GET", path, query, timeout_seconds=20)
                ).is_final:
                    await asyncio.sleep(0.2)
            return reply.data

        for node in self.operator.addresses:
            for first_number in range(0, (await self.get_status())["state"]["last_round"] + 1, 1000):
                await download_file(node, "/v1/manifests", {"from": first_number})
                await download_file(node, "/v1/rounds", {"from": first_number})
            for version in range(version_count):
                await download_file(node, f"/v1/versions/{version}/model")
                await download_file(node, f"/v1/versions/{version}/uploads")
                policy = await download_file(node, f"/v1/versions/{version}/policy.onnx")
                self.recorder.record_event("policy", version=version, digest=compute_policy_digest(policy))
            await download_file(node, "/v1/runs", {"limit": 1000})
            await download_file(node, "/v1/ledger")

    async def close(self) -> None:
        await self.stop_sites()
        for client in [self.operator, *(site.client for site in self.sites)]:
            await client.close()
