"""A cluster on loopback, set up with the commands of docs/deploy.md and docs/site.md."""

import asyncio
import itertools
import multiprocessing
import os
import re
import shutil
import time
from collections import ChainMap, Counter
from collections.abc import Awaitable
from pathlib import Path

from tools.harness.cluster import Cluster

from .history import Json, Recorder
from .processes import FSYNC_LIBRARY_NAME, Process, Replica, run_command
from .relay import NetworkManager
from .task import SITE_CONFIG, write_site_log, write_task

# Each replica has its own loopback address. It announces the relay's two ports, and listens on another two.
RELAY_PORT = 13400
LISTEN_PORT = 13410
# The deletion of resolved uploads then runs throughout a campaign.
UPLOAD_RETENTION_BYTES = 4 << 20

_host_indices = itertools.count()


def allocate_host() -> str:
    return f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}.{1 + next(_host_indices) % 254}"


async def enrol_with_new_token(binary: Path, directory: Path, name: str) -> None:
    token = await run_command(binary, directory, "sites", "invite", name)
    await run_command(binary, directory / "sites" / name, "enrol", "--config", "site.toml", input_text=token)


async def enrol_sites(binary: Path, directory: Path, names: list[str], *options: str) -> None:
    """Writes `sites/NAME/credentials` under `directory`, which holds the directory `cluster`."""
    semaphore = asyncio.Semaphore(8)
    await run_command(binary, directory, "sites", "invite", *names, "--output", "tokens", *options)

    async def enrol_site(name: str) -> None:
        site_directory = directory / "sites" / name
        site_directory.mkdir(parents=True)
        (site_directory / "site.toml").write_text(SITE_CONFIG)
        async with semaphore:
            token = (directory / "tokens" / f"{name}.token").read_text()
            await run_command(binary, site_directory, "enrol", "--config", "site.toml", input_text=token)

    await asyncio.gather(*map(enrol_site, names))


class Deployment:
    def __init__(
        self, binary: Path, directory: Path, recorder: Recorder, certificate_lifetime_seconds: int | None = None
    ) -> None:
        self.directory = directory
        self.control_directory = directory / "control"
        self.certificate_lifetime_seconds = certificate_lifetime_seconds
        self.has_archive = False
        self.archive_directory = directory / "archive"
        self.power_loss_probability = 1.0
        self.power_loss_seed = 0
        self.replicas: dict[str, Replica] = {}
        # Nodes that run, but that the operator has not added or has removed.
        self.excluded_nodes: dict[str, Replica] = {}
        self.shards: dict[str, Replica] = {}
        self.recent_round_count: int | None = None
        # The number of each site's enrolments after its first.
        self.key_indices: Counter[str] = Counter()
        self.agents: dict[str, Process] = {}
        # The recording clients bypass the relays, so that they still reach a replica that is cut off from its peers.
        self.addresses: dict[str, str] = {}
        self.shard_addresses: dict[str, str] = {}
        self.site_addresses = ChainMap(self.addresses, self.shard_addresses)
        self._hosts: dict[str, str] = {}
        self._recorder = recorder
        self.cluster = Cluster(binary, directory)
        self._network_manager = NetworkManager(ctx=multiprocessing.get_context("spawn"))
        self._network_manager.start()
        self.network = self._network_manager.Network()
        self._names = (f"replica-{index}" for index in itertools.count())

    @property
    def binary(self) -> Path:
        return self.cluster.binary

    async def start_cluster(self, replica_count: int, score_sign: int, has_fleet_check: bool = False) -> None:
        self.control_directory.mkdir(parents=True, exist_ok=True)
        write_task(self.directory / "task", self.control_directory, score_sign, has_fleet_check)
        source = str(Path(__file__).with_name("failing_fsync.c"))
        await run_command(Path("cc"), self.directory, "-shared", "-fPIC", "-o", FSYNC_LIBRARY_NAME, source)
        hosts = {next(self._names): allocate_host() for _ in range(replica_count)}
        nodes = [f"{name}={host}:{RELAY_PORT}" for name, host in hosts.items()]
        if self.has_archive:
            self.archive_directory.mkdir()
            nodes += ["--archive", self.archive_directory.as_uri()]
        await self.run_operator_command("cluster", "create", *self._list_creation_options(), *nodes)
        for name, host in hosts.items():
            self.replicas[name] = self._install_replica(name, host)
            self.replicas[name].start_process("--bootstrap")
            self.announce_node(name)

    def _list_creation_options(self) -> list[str]:
        seconds = self.certificate_lifetime_seconds
        return ["--task", "task", *(["--certificate-lifetime", f"{seconds}s"] if seconds else [])]

    async def record_command(self, command: Awaitable[object], changes: Json) -> None:
        started, is_acknowledged = time.monotonic(), False
        try:
            await command
            is_acknowledged = True
        finally:
            self._recorder.record_event("command", changes=changes, started=started, is_acknowledged=is_acknowledged)

    async def start_node(self, *options: str) -> Replica:
        name, host = next(self._names), allocate_host()
        arguments = f"{name}={host}:{RELAY_PORT}", *self._list_creation_options(), *options
        await self.run_operator_command("cluster", "create-node", *arguments)
        self.excluded_nodes[name] = self._install_replica(name, host)
        self.excluded_nodes[name].start_process()
        return self.excluded_nodes[name]

    def announce_node(self, name: str) -> None:
        """Makes the recording clients call the node."""
        self.addresses[name] = self._get_direct_address(name)

    def _get_direct_address(self, name: str) -> str:
        return f"{self._hosts[name]}:{LISTEN_PORT}"

    def list_processes(self) -> list[Process]:
        return [*(self.replicas | self.shards | self.excluded_nodes).values(), *self.agents.values()]

    async def admit_node(self, name: str, *options: str) -> None:
        self.replicas[name] = self.excluded_nodes.pop(name)
        command = self.run_operator_command("nodes", "add", f"{name}={self._hosts[name]}:{RELAY_PORT}", *options)
        await self.record_command(command, {f"/v1/nodes/{name}": "worker" if options else "voter"})
        self.announce_node(name)

    async def add_node(self, *options: str) -> Replica:
        """With the option `--worker`, the caller must remove the node before the next fault."""
        node = await self.start_node(*options)
        await self.admit_node(node.name, *options)
        return node

    async def add_shard(self) -> None:
        name = (await self.start_node("--shard")).name
        command = self.run_operator_command("nodes", "add", f"{name}={self._hosts[name]}:{RELAY_PORT}", "--shard")
        await self.record_command(command, {f"/v1/nodes/{name}": "worker"})
        self.shards[name], self.shard_addresses[name] = self.excluded_nodes.pop(name), self._get_direct_address(name)

    async def remove_shard(self, name: str) -> None:
        """Destroys the shard as soon as its removal is acknowledged."""
        await self.record_command(self.run_operator_command("nodes", "remove", name), {f"/v1/nodes/{name}": None})
        self.discard_shard(name)

    def discard_shard(self, name: str) -> None:
        del self.shard_addresses[name]
        self.shards.pop(name).kill_and_unmount()

    async def remove_node(self, name: str, keeps_running: bool = False) -> None:
        await self.record_command(self.run_operator_command("nodes", "remove", name), {f"/v1/nodes/{name}": None})
        self.excluded_nodes[name] = self.replicas.pop(name)
        if not keeps_running:
            self.discard_node(name)

    def discard_node(self, name: str) -> None:
        self.addresses.pop(name, None)
        self.excluded_nodes.pop(name).kill_and_unmount()

    def update_node_lists(self) -> None:
        """Makes `nodes` in each replica's configuration list exactly the current replicas."""
        tables = "".join(
            f'[[nodes]]\nname = "{name}"\napi_address = "{self._hosts[name]}:{RELAY_PORT}"\n'
            f'raft_address = "{self._hosts[name]}:{RELAY_PORT + 1}"\n'
            for name in self.replicas
        )
        for replica in self.replicas.values():
            path = replica.directory / "coordinator.toml"
            path.write_text(re.sub(r"\[\[nodes]]\n(\w.*\n)*", "", path.read_text()) + tables)

    async def recover_cluster(self, source: Path | str) -> None:
        """Writes a new epoch for the current replicas into the cluster directory."""
        nodes = [f"{name}={self._hosts[name]}:{RELAY_PORT}" for name in self.replicas]
        await self.run_operator_command("recover", str(source), *nodes, "--wait", "1h", *self._list_creation_options())

    def install_epoch(self, replica: Replica) -> None:
        source = self.directory / "cluster/nodes" / replica.name
        shutil.copytree(source / "credentials", replica.directory / "credentials", dirs_exist_ok=True)
        shutil.copytree(source / "data", replica.data_directory, dirs_exist_ok=True)

    async def enrol_again(self, name: str) -> None:
        self.key_indices[name] += 1
        changes = {f"/v1/sites/{name}/key": self.key_indices[name], f"/v1/sites/{name}/status": "active"}
        await self.record_command(enrol_with_new_token(self.binary, self.directory, name), changes)

    async def revoke_operator(self, name: str) -> None:
        command = self.run_operator_command("keys", "revoke", "operator", name)
        # The checker treats the key of every client but the first operator like a site's.
        await self.record_command(command, {f"/v1/sites/{name}/key": None})

    def _install_replica(self, name: str, host: str) -> Replica:
        self.cluster.copy_node_directory(name)
        directory = self.directory / name
        config = (directory / "coordinator.toml").read_text()
        for key, value in [
            ("api_listen_address", f"{host}:{LISTEN_PORT}"),
            ("raft_listen_address", f"{host}:{LISTEN_PORT + 1}"),
            ("data_directory", "disk/data"),
        ]:
            config = re.sub(f"(?m)^{key} = .*$", f'{key} = "{value}"', config)
        config += f"\n[storage]\nupload_retention_bytes = {UPLOAD_RETENTION_BYTES}\n"
        config += f"recent_round_count = {self.recent_round_count}\n" if self.recent_round_count else ""
        (directory / "coordinator.toml").write_text(config)
        for port_offset in (0, 1):
            self.network.add_relay(name, host, RELAY_PORT + port_offset, LISTEN_PORT + port_offset)
        self._hosts[name] = host
        return Replica(self.cluster, name, self.power_loss_probability, self.power_loss_seed)

    def start_agent(self, name: str) -> None:
        # A lease outlasts its directory, so an earlier cluster at this path can have left one.
        self.cluster.reboot_site(f"sites/{name}")
        self.agents[name] = Process(self.cluster, f"sites/{name}", "site", "--config", "site.toml")
        write_site_log(self.agents[name].directory / "log.csv", has_gain=len(self.agents) == 1)
        self.agents[name].start_process()

    async def run_operator_command(self, *arguments: str) -> str:
        return await run_command(self.binary, self.directory, *arguments)

    async def run_node_command(self, replica: Replica, *arguments: str) -> str:
        return await self.run_operator_command(*arguments, "--config", str(replica.directory / "coordinator.toml"))

    def stop_processes(self) -> None:
        for name in self.agents:
            self.cluster.reboot_site(f"sites/{name}")
        for replica in (self.replicas | self.shards | self.excluded_nodes).values():
            replica.kill_and_unmount()
        self._network_manager.shutdown()
