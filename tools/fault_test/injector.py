"""What all fault scenarios need: a choice of targets and moment, and the conditions for recovery."""

import asyncio
import contextlib
import json
import random
import time
from collections.abc import AsyncIterator, Awaitable, Callable

from .api import compute_hash
from .checker import RECOVERY_TIMEOUT_SECONDS
from .deployment import Deployment
from .processes import Replica
from .workload import Workload

# `preparing` and `idle` occur only around the start of a run or a term.
TARGET_PHASES = ("collecting", "collecting", "scoring", "merging", "checking", "publishing", "publishing")
PHASE_TIMEOUT_SECONDS = 3.0


class UnmetExpectation(Exception):
    """Ends the campaign, because later faults could exceed the fault model."""


class Injector:
    def __init__(self, deployment: Deployment, workload: Workload, seed: int) -> None:
        self.deployment = deployment
        self.workload = workload
        # `workload`, which the scenarios act on, and those of the further tasks.
        self.workloads = [workload]
        self.random = random.Random(seed)
        self.fault_name = ""

    @property
    def replicas(self) -> list[Replica]:
        return list(self.deployment.replicas.values())

    @property
    def minority_size(self) -> int:
        return (len(self.replicas) - 1) // 2

    def list_others(self, replicas: list[Replica]) -> list[Replica]:
        return [replica for replica in self.replicas if replica not in replicas]

    def fork_random(self) -> random.Random:
        """Returns a generator for a concurrent task, whose draws must not change the order of the faults."""
        return random.Random(self.random.random())

    def require_condition(self, condition: object, promise: str, message: str) -> None:
        if not condition:
            self.workload.recorder.record_event("unmet", promise=promise, message=f"{self.fault_name}: {message}")

    @contextlib.asynccontextmanager
    async def expect_completion(
        self, promise: str, description: str, timeout_seconds: float = RECOVERY_TIMEOUT_SECONDS
    ) -> AsyncIterator[None]:
        try:
            async with asyncio.timeout(timeout_seconds):
                yield
        except (TimeoutError, RuntimeError) as error:
            message = f"{self.fault_name}: expected {description} within {timeout_seconds} s, but got {error!r}"
            self.workload.recorder.record_event("unmet", promise=promise, message=message)
            await self._save_diagnostics()
            raise UnmetExpectation(message) from error

    async def _save_diagnostics(self) -> None:
        """Writes each replica's health and the state of its threads beside its log, since a stall logs nothing."""
        for replica in self.replicas:
            reply = await self.workload.operator.call_node(replica.name, "GET", "/v1/health")
            lines = [json.dumps(reply.body), *replica.list_thread_states()]
            (self.deployment.directory / f"{replica.name}.stall.txt").write_text("\n".join(lines))

    async def find_leader(self) -> Replica:
        async with self.expect_completion("liveness", "a leader"):
            status = await self.workload.wait_for_status(
                lambda status: status.get("leader") in self.deployment.replicas
            )
        return self.deployment.replicas[status["leader"]]

    async def choose_minority(self, includes_leader: bool | None = None) -> list[Replica]:
        """Returns 1 to f replicas. By default, the leader is the first of them in two of three cases."""
        draw, size = self.random.random(), self.random.randint(1, self.minority_size)
        leader = await self.find_leader()
        followers = self.random.sample(self.list_others([leader]), size)
        if includes_leader is None:
            includes_leader = draw < 2 / 3
        return [leader, *followers[1:]] if includes_leader else followers

    async def begin_fault(self, targets: list[str]) -> None:
        """Waits for a randomly chosen phase of the round, and records the fault with the last phase observed."""
        target_phase, delay_seconds = self.random.choice(TARGET_PHASES), self.random.uniform(0, 0.5)
        leader = await self.find_leader()
        if target_phase == "collecting":
            await asyncio.sleep(delay_seconds)
        deadline, phase = time.monotonic() + PHASE_TIMEOUT_SECONDS, None
        while phase != target_phase and time.monotonic() < deadline:
            reply = await self.workload.operator.call_node(leader.name, "GET", "/v1/health")
            phase = reply.body.get("driver_phase") if reply.status == 200 else None
        self.workload.recorder.record_event("fault", name=self.fault_name, phase=phase or "election", targets=targets)

    async def correct_clocks(self) -> None:
        if any(replica.clock_offset_seconds for replica in self.replicas):
            for replica in self.replicas:
                replica.set_clock_offset(0)
            # libfaketime caches the offset for a second, and the replicas then exchange their clocks.
            await asyncio.sleep(3)

    async def hold_fault(self, min_seconds: float = 0.0, max_seconds: float = 3.0) -> None:
        await asyncio.sleep(self.random.uniform(min_seconds, max_seconds))

    async def repeat_command(self, command: Callable[[], Awaitable[None]], faults: asyncio.Task[None]) -> None:
        """Repeats `command` while it fails during `faults`, and waits for their end. A later attempt must succeed."""
        while not faults.done():
            with contextlib.suppress(RuntimeError):
                await command()
                return await faults
            await asyncio.sleep(0.2)
        await faults
        await self.workload.wait_until_ready()
        await command()

    async def confirm_recovery(self) -> None:
        self.workload.recorder.record_event("heal", name=self.fault_name)
        async with self.expect_completion("liveness", "a publication, and every replica ready"):
            await asyncio.gather(*(workload.wait_for_publication() for workload in self.workloads))
            await self.workload.wait_until_ready()

    async def wait_for_repair(self) -> list[tuple[int, str]]:
        """Waits until no earlier disk fault is outstanding, so that the next one stays within the fault model.

        Returns the models that every replica holds.
        """
        async with self.expect_completion("liveness", "a publication"):
            await self.workload.wait_for_publication()
        models = await self.list_models()
        model_hashes = {model_hash for _, model_hash in models}
        for workload in self.workloads[1:]:
            model_hashes |= {model_hash for _, model_hash in await self.list_models(workload)}
        for replica in self.replicas:
            async with self.expect_completion("P1", f"an intact copy of every version on {replica.name}"):
                while model_hashes - await asyncio.to_thread(find_intact_files, replica, model_hashes):
                    await asyncio.sleep(0.2)
        return models

    async def list_models(self, workload: Workload | None = None) -> list[tuple[int, str]]:
        """Returns the last version and the hash of each model, in order. Versions can share a model, and its file."""
        workload = workload or self.workload
        async with self.expect_completion("liveness", "the list of versions"):
            manifests = await workload.list_manifests()
        manifests = [manifest for manifest in manifests if manifest["version"] not in workload.lost_versions]
        last_versions = {manifest["model_hash"]: manifest["version"] for manifest in manifests}
        return sorted((version, model_hash) for model_hash, version in last_versions.items())

    async def supervise_processes(self) -> None:
        """Records a violation for a process that exits by itself, and restarts it as systemd does."""
        while True:
            deadline = time.monotonic() + 0.5
            await asyncio.sleep(0.5)
            if (lag_seconds := time.monotonic() - deadline) > 1:
                self.workload.recorder.record_event("lag", seconds=lag_seconds)
            for process in self.deployment.list_processes():
                if process.is_supervised and process.child and process.has_exited():
                    message = f"{self.fault_name}: {process.name} exited with {process.child.returncode}"
                    self.workload.recorder.record_event("unmet", promise="liveness", message=message)
                    process.start_process()


def find_intact_files(replica: Replica, hashes: set[str]) -> set[str]:
    intact_hashes = set()
    for path in replica.list_files():
        with contextlib.suppress(FileNotFoundError):
            if path.name in hashes and compute_hash(path.read_bytes()) == path.name:
                intact_hashes.add(path.name)
    return intact_hashes
