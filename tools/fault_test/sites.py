"""A simulated site. It follows the API's cycle, and injects the client-side faults at random."""

import asyncio
import random
from collections import Counter
from collections.abc import AsyncIterator

from .api import Client, compute_hash
from .history import Json, Recorder
from .site_history import DecisionLog, SiteHistory
from .uploads import DEFECTS, create_upload, get_upload_path


async def stream_with_delay(data: bytes, offset: int, delay_seconds: float) -> AsyncIterator[bytes]:
    yield data[:offset]
    await asyncio.sleep(delay_seconds)
    yield data[offset:]


class Site:
    poll_wait_ms = 2000
    max_training_seconds = 0.3

    def __init__(self, client: Client, recorder: Recorder, history: SiteHistory, seed: int, is_reliable: bool) -> None:
        """A site with `is_reliable` sends a valid upload in every round, so that such sites make a quorum."""
        self.client = client
        self.fault_counts: Counter[str] = Counter()
        self.lie: str | None = None
        self.is_slow = False
        self.direction = 0
        self._recorder = recorder
        self._history = history
        self._random = random.Random(f"{seed}/{client.name}")
        self._is_reliable = is_reliable
        self._task: asyncio.Task[None] | None = None
        self._decisions = DecisionLog()
        self.wipe_state()

    def wipe_state(self) -> None:
        self._highest_seen: Json | None = None
        self._trained_round = 0
        self._description: Json = {}
        self._outbox: tuple[int, bytes] | None = None
        self._sent_files: list[tuple[int, bytes]] = []

    def start_cycles(self) -> None:
        self._task = self._task or asyncio.create_task(self._run_cycles())

    async def abort_cycles(self) -> None:
        """Aborts the request in progress. Raises the exception of a cycle that failed."""
        task, self._task = self._task, None
        if task:
            task.cancel()
            await asyncio.wait([task])
            if not task.cancelled():
                task.result()

    def _draw_fault(self, name: str, probability: float = 0.02) -> bool:
        is_drawn = self._random.random() < probability
        self.fault_counts[name] += is_drawn
        return is_drawn

    async def _run_cycles(self) -> None:
        revision = None
        while True:
            if self._outbox:
                await self._send_upload(*self._outbox)
                self._sent_files = [*self._sent_files[-20:], self._outbox]
                self._outbox = None
                await self._revisit_upload(*self._random.choice(self._sent_files))
            request: Json = {"revision": revision, "wait_ms": self.poll_wait_ms, "decisions": self._decisions.cursor}
            # Without `highest_seen`, P4 depends on the replica's linearizable read alone.
            if self._highest_seen and self._random.random() < 0.5:
                request["highest_seen"] = self._highest_seen
            reply = await self.client.call_cluster("POST", "/v1/poll", request=request)
            if reply.get_error_code() == "decisions_required":
                await self._decisions.return_decisions(self.client, self._history)
            if reply.status != 200:
                await asyncio.sleep(0.5)
                continue
            view = reply.body
            revision = view["revision"]
            self._decisions.record_view(view)
            if view["is_restoring"]:
                continue
            if view.get("latest_version") is not None:
                self._highest_seen = {"epoch": view["epoch"], "version": view["latest_version"]}
            round_record = view.get("round")
            if round_record and round_record["status"] == "open" and round_record["round"] > self._trained_round:
                await self._train_round(round_record)

    async def _train_round(self, round_record: Json) -> None:
        run, version = round_record["run"], round_record["base_version"]
        if self._description.get("run") != run:
            reply = await self.client.call_cluster("GET", f"/v1/runs/{run}/description")
            if reply.status != 200:
                return
            self._description = reply.body
        await self.client.call_cluster("GET", "/v1/manifests", {"from": version, "limit": 1})
        if (reply := await self.client.call_cluster("GET", f"/v1/versions/{version}/model")).status == 200:
            self._history.record_model(version, reply.data)
        is_late = self.is_slow or (not self._is_reliable and self._draw_fault("late_upload"))
        await asyncio.sleep(self._random.uniform(0, (20 if is_late else 1) * self.max_training_seconds))
        defect = self._random.choice(DEFECTS) if not self._is_reliable and self._draw_fault("invalid_upload") else None
        self._outbox = self._create_file(round_record, defect)
        self._trained_round = round_record["round"]
        if self._draw_fault("conflicting_uploads"):
            await self._send_concurrently([self._outbox, self._create_file(round_record)])
        if self._draw_fault("future_round"):
            await self._send_upload(*self._create_file({**round_record, "round": 10**9}, "future_round"))

    def _create_file(self, round_record: Json, defect: str | None = None) -> tuple[int, bytes]:
        seed = self._random.getrandbits(63)
        data = create_upload(self._description, self.client.name, round_record, seed, defect, self.lie, self.direction)
        self._recorder.record_event(
            "file",
            site=self.client.name,
            round=round_record["round"],
            hash=compute_hash(data),
            base_version=round_record["base_version"],
            defect=defect,
        )
        return round_record["round"], data

    def _describe_request(self, round_number: int, data: bytes) -> tuple[str, Json]:
        query = {"hash": compute_hash(data), "size_bytes": len(data), "offset": 0}
        return get_upload_path(self.client.name, round_number), query

    async def _send_upload(self, round_number: int, data: bytes) -> None:
        path, query = self._describe_request(round_number, data)
        if self._draw_fault("upload_to_all_replicas"):
            await self._send_concurrently([(round_number, data)])
        elif self._draw_fault("lost_acknowledgement"):
            timeout_seconds = self._random.uniform(0.002, 0.05)
            await self.client.call_node(self.client.choose_node(), "PUT", path, query, None, data, timeout_seconds)
        elif self._draw_fault("interrupted_transfer"):
            await self._interrupt_and_resume(path, query, data)
        elif not self._is_reliable and self._draw_fault("slow_transfer", 0.3):
            body = stream_with_delay(data, self._random.randrange(1, len(data)), self._random.uniform(0, 1))
            if (await self.client.call_node(self.client.choose_node(), "PUT", path, query, data=body)).is_final:
                return
        await self.client.call_cluster("PUT", path, query, data=data)

    async def _send_concurrently(self, files: list[tuple[int, bytes]]) -> None:
        """Sends one of `files` to each node, all at once."""
        calls = []
        for index, node in enumerate(self.client.addresses):
            round_number, data = files[index % len(files)]
            calls.append(self.client.call_node(node, "PUT", *self._describe_request(round_number, data), data=data))
        await asyncio.gather(*calls)

    async def _interrupt_and_resume(self, path: str, query: Json, data: bytes) -> None:
        body = stream_with_delay(data, self._random.randrange(1, len(data)), delay_seconds=60)
        node = self.client.choose_node()
        await self.client.call_node(node, "PUT", path, query, data=body, timeout_seconds=0.2)
        transfer = await self.client.call_node(node, "GET", f"{path}/transfer", {"hash": query["hash"]})
        if transfer.status == 200:
            offset = transfer.body["received_bytes"]
            await self.client.call_node(node, "PUT", path, {**query, "offset": offset}, data=data[offset:])

    async def _revisit_upload(self, round_number: int, data: bytes) -> None:
        path, query = self._describe_request(round_number, data)
        if self._draw_fault("replay_from_old_round"):
            await self.client.call_cluster("PUT", path, query, data=data)
        elif self._random.random() < 0.2:
            await self.client.call_cluster("GET", path)
