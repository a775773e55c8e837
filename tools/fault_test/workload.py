"""The recording sites and operator. They need only credentials and addresses, so the replicas can be anywhere."""

import asyncio
import contextlib
import json
import math
import time
import uuid
from collections import Counter
from collections.abc import AsyncIterator, Callable, Mapping
from pathlib import Path

from tools.harness.https import create_tls_context

from .api import Client, Reply
from .history import FORMAT_VERSION, Json, Recorder
from .release_checker import is_trained
from .site_history import SiteHistory
from .sites import Site
from .task import LEARNER_SETTINGS, ROUND_TIMING, compute_policy_digest, evaluate_policy

ROUNDS_PER_RUN = 40
AUDIT_TIMEOUT_SECONDS = 30


def list_site_names(site_count: int, prefix: str = "site") -> list[str]:
    return [f"{prefix}-{index:03}" for index in range(site_count)]


class Workload:
    def __init__(
        self, directory: Path, addresses: dict[str, str], recorder: Recorder, site_count: int, agents: list[str]
    ) -> None:
        """`site_count` includes `agents`, the sites that run as real processes."""
        self.recorder = recorder
        self.operator = Client("operator", create_tls_context(directory / "cluster/operator"), addresses, recorder)
        self.sites: list[Site] = []
        self.site_addresses: Mapping[str, str] = addresses
        self.round_timing: Json = ROUND_TIMING
        self.site_prefix = "site"
        # Another task, which the sites name in their requests. That must have no effect.
        self.foreign_task: str | None = None
        # Sites whose key was replaced. They continue to use it.
        self.replaced_sites: list[Site] = []
        self.site_history = SiteHistory()
        # Versions that a restore has skipped, or whose models it has lost.
        self.lost_versions: set[int] = set()
        # Its holder keeps `repeat_runs` from starting a run.
        self.run_lock = asyncio.Lock()
        self.quorum_size = math.ceil(site_count * 3 / 5)
        self.learner_settings: Json = dict(LEARNER_SETTINGS)
        self.task_text = (directory / "task/task.toml").read_text()
        self.has_command = "[reference]" in self.task_text
        self._directory = directory
        self._site_count = site_count
        self._agents = agents

    def start_sites(self, seed: int, score_sign: int, replicas: list[str] | None = None) -> None:
        """Without the names of the first `replicas`, the membership is not checked."""
        setup = {"site_count": self._site_count, "agents": self._agents, "score_sign": score_sign}
        self.recorder.record_event("setup", format_version=FORMAT_VERSION, replicas=replicas, **setup)
        names = list_site_names(self._site_count - len(self._agents), self.site_prefix)
        self._start_named_sites({name: index < self.quorum_size for index, name in enumerate(names)}, seed)

    def _start_named_sites(self, is_reliable_by_name: dict[str, bool], seed: int) -> None:
        for name, is_reliable in is_reliable_by_name.items():
            self._start_site(name, seed, is_reliable)

    def _get_credentials_directory(self, name: str) -> Path:
        return self._directory / ("cluster/operator" if name == "operator" else f"sites/{name}/credentials")

    def _start_site(self, name: str, seed: int, is_reliable: bool) -> None:
        tls_context = create_tls_context(self._get_credentials_directory(name))
        client = Client(name, tls_context, self.site_addresses, self.recorder)
        client.task = self.foreign_task
        self.sites.append(Site(client, self.recorder, self.site_history, seed, is_reliable))
        # Random critics would lead the policy to the gate's limit, where the fleet check rightly refuses most rounds.
        self.sites[-1].direction = 0 if self.has_command else 1
        self.sites[-1].start_cycles()

    def replace_last_site(self, key_index: int) -> None:
        """Starts the last site a second time, with the key of its new enrolment."""
        self.replaced_sites.append(self.sites.pop())
        self._start_site(self.replaced_sites[-1].client.name, seed=-key_index, is_reliable=False)
        self.sites[-1].client.key_index = key_index

    def trust_new_authority(self) -> None:
        """After a recovery, the operator has new credentials, and the sites keep theirs."""
        directory = self._get_credentials_directory("operator")
        self.operator.tls_context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        for client in [self.operator, *(site.client for site in self.sites + self.replaced_sites)]:
            client.tls_context.load_verify_locations(directory / "ca.pem")

    async def renew_certificates(self, lifetime_seconds: int) -> None:
        """Renews each recording client's certificate three times in a lifetime, as the agents and nodes do."""

        async def renew_certificate(client: Client) -> None:
            directory = self._get_credentials_directory(client.name)
            key = (directory / "key.pem").read_bytes()
            reply = await client.call_cluster("POST", "/v1/renew")
            # An enrolment may have replaced the files meanwhile.
            if reply.status == 200 and key == (directory / "key.pem").read_bytes():
                (directory / "renewed.pem").write_text(reply.body["certificate"])
                client.tls_context.load_cert_chain(directory / "renewed.pem", directory / "key.pem")
                (directory / "renewed.pem").replace(directory / "certificate.pem")

        while True:
            await asyncio.sleep(lifetime_seconds / 3)
            await asyncio.gather(*map(renew_certificate, [self.operator, *(site.client for site in self.sites)]))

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

    async def list_manifests(self) -> list[Json]:
        manifests: list[Json] = []
        query = {"from": 0}
        while page := (await self.operator.call_cluster("GET", "/v1/versions", query)).body:
            manifests += [item["manifest"] for item in page]
            query = {"from": manifests[-1]["version"] + 1}
        return manifests

    async def find_lost_versions(self) -> None:
        """The checker decides whether a restore was entitled to lose them."""
        versions = [manifest["version"] for manifest in await self.list_manifests()]
        self.lost_versions = set(range(versions[-1])) - set(versions)
        for version in versions:
            if (await self.operator.call_cluster("GET", f"/v1/versions/{version}/model")).status == 404:
                self.lost_versions.add(version)

    async def wait_until_ready(self) -> None:
        for node in list(self.operator.addresses):
            while (await self.operator.call_node(node, "GET", "/v1/ready")).status != 204:
                await asyncio.sleep(0.1)

    def create_run_parameters(self, round_count: int) -> Json:
        settings = json.dumps(self.learner_settings)
        return {
            "task_text": self.task_text,
            "round_count": round_count,
            "learner_settings": settings,
            "timing": self.round_timing,
        }

    async def start_run(self, round_count: int = ROUNDS_PER_RUN, **options: int | str) -> None:
        request = {"request_id": str(uuid.uuid4()), "parameters": self.create_run_parameters(round_count)}
        await self.operator.call_cluster("POST", "/v1/runs", request=request | options)

    async def wait_for_run_end(self) -> Json:
        while (status := await self.get_status())["state"].get("active_run") is not None:
            await asyncio.sleep(0.3)
        return status

    async def prepare_runs(self) -> None:
        """Precedes `repeat_runs` and the first fault."""

    async def repeat_runs(self) -> None:
        while True:
            async with self.run_lock:
                await self.start_run()
            await self.wait_for_run_end()

    @contextlib.asynccontextmanager
    async def pause_runs(self) -> AsyncIterator[None]:
        """Cancels the active run, and keeps `repeat_runs` from starting one. The caller must leave none active."""
        async with self.run_lock:
            await self.cancel_run()
            yield

    async def cancel_run(self) -> None:
        run = (await self.get_status())["state"]["last_run"]
        await self.operator.call_cluster("POST", f"/v1/runs/{run}/cancel")

    async def request_release(self, path: str = "/v1/releases", **fields: int) -> Reply:
        request = {"release": (await self.get_status())["state"]["last_release"] + 1, **fields}
        return await self.operator.call_cluster("POST", path, request=request)

    async def set_release_hold(self, is_held: bool) -> None:
        await self.operator.call_cluster("PUT", "/v1/release-hold", request={"held": is_held})

    async def list_trained_versions(self) -> list[int]:
        """Returns those of the current policy whose model exists."""
        first_version = (await self.get_status())["state"]["first_policy_version"]
        versions = {manifest["version"] for manifest in await self.list_manifests() if is_trained(manifest)}
        return sorted(version for version in versions - self.lost_versions if version >= first_version)

    async def stop_sites(self) -> Counter[str]:
        """Returns the counts of the client-side faults."""
        await asyncio.gather(*(site.abort_cycles() for site in self.sites + self.replaced_sites))
        return sum((site.fault_counts for site in self.sites), Counter())

    async def download_file(self, node: str, path: str, query: Json | None = None) -> bytes:
        async with asyncio.timeout(AUDIT_TIMEOUT_SECONDS):
            while not (reply := await self.operator.call_node(node, "GET", path, query, timeout_seconds=20)).is_final:
                await asyncio.sleep(0.2)
        return reply.data

    async def record_audit(self, scores: dict[str, str]) -> None:
        """Asks each node for the ledger, and for every version's manifest, model, upload list and policy."""
        self.recorder.record_event("audit", nodes=list(self.operator.addresses), scores=scores, wall_time=time.time())
        manifests = await self.list_manifests()
        versions = [manifest["version"] for manifest in manifests]
        for node in self.operator.addresses:
            # A recovery can skip a million numbers.
            numbers = [0, *versions, *(manifest["round"] or 0 for manifest in manifests)]
            numbers.append((await self.get_status())["state"]["last_round"])
            for first_number in sorted({number - number % 1000 for number in numbers}):
                await self.download_file(node, "/v1/manifests", {"from": first_number})
                await self.download_file(node, "/v1/rounds", {"from": first_number})
            for version in versions:
                await self.download_file(node, f"/v1/versions/{version}/model")
                await self.download_file(node, f"/v1/versions/{version}/uploads")
                policy = await self.download_file(node, f"/v1/versions/{version}/policy.onnx")
                if version not in self.lost_versions:
                    action = None if self.has_command else evaluate_policy(policy)["action"]
                    digest = compute_policy_digest(policy)
                    self.recorder.record_event("policy", version=version, digest=digest, action=action)
            await self.download_file(node, "/v1/health")
            await self.download_file(node, "/v1/sites")
            await self.download_file(node, "/v1/runs", {"limit": 1000})
            await self.download_file(node, "/v1/ledger")

    async def close_clients(self) -> None:
        await self.stop_sites()
        for client in [self.operator, *(site.client for site in self.sites + self.replaced_sites)]:
            await client.close_session()
