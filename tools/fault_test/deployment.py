"""A cluster on loopback, set up with the commands of docs/deploy.md and docs/site.md."""

import asyncio
import itertools
import multiprocessing
import os
import re
from pathlib import Path

from .processes import Process, Replica, run_command
from .relay import NetworkManager
from .task import write_site_log, write_task

# Each replica has its own loopback address. It announces the relay's two ports, and listens on another two.
RELAY_PORT = 13400
LISTEN_PORT = 13410
# The deletion of resolved uploads then runs throughout a campaign.
UPLOAD_RETENTION_BYTES = 4 << 20

_host_indices = itertools.count()


def allocate_host() -> str:
    return f"127.{1 + os.getpid() // 256 % 254}.{os.getpid() % 256}.{1 + next(_host_indices) % 254}"


async def enrol_sites(binary: Path, directory: Path, names: list[str]) -> None:
    """Writes `sites/NAME/credentials` under `directory`, which holds the directory `cluster`."""
    semaphore = asyncio.Semaphore(8)

    async def enrol_site(name: str) -> None:
        site_directory = directory / "sites" / name
        site_directory.mkdir(parents=True)
        config = 'credentials_directory = "credentials"\ndata_directory = "data"\nlogs = ["log.csv"]\n'
        (site_directory / "site.toml").write_text(config)
        async with semaphore:
            token = await run_command(binary, directory, "sites", "invite", name)
            await run_command(binary, site_directory, "enrol", "--config", "site.toml", input_text=token)

    await asyncio.gather(*map(enrol_site, names))


class Deployment:
    def __init__(self, binary: Path, directory: Path) -> None:
        self.binary = binary
        self.directory = directory
        self.control_directory = directory / "control"
        self.replicas: dict[str, Replica] = {}
        self.agents: dict[str, Process] = {}
        # The recording clients bypass the relays, so that they still reach a replica that is cut off from its peers.
        self.addresses: dict[str, str] = {}
        self._network_manager = NetworkManager(ctx=multiprocessing.get_context("spawn"))
        self._network_manager.start()
        self.network = self._network_manager.Network()
        self._names = (f"replica-{index}" for index in itertools.count())

    async def start_cluster(self, replica_count: int, score_sign: int) -> None:
        (self.directory / "logs").mkdir(parents=True)
        self.control_directory.mkdir()
        write_task(self.directory / "task", self.control_directory, score_sign)
        hosts = {next(self._names): allocate_host() for _ in range(replica_count)}
        nodes = [f"{name}={host}:{RELAY_PORT}" for name, host in hosts.items()]
        await self.run_operator_command("cluster", "create", "--task", "task", *nodes)
        for name, host in hosts.items():
            self._install_replica(name, host).start("--bootstrap")
            self.addresses[name] = f"{host}:{LISTEN_PORT}"

    async def add_node(self, *options: str) -> Replica:
        """With the option `--worker`, the caller must remove the node before the next fault."""
        name, host = next(self._names), allocate_host()
        node = f"{name}={host}:{RELAY_PORT}"
        await self.run_operator_command("cluster", "create-node", node, "--task", "task", *options)
        self._install_replica(name, host).start()
        await self.run_operator_command("nodes", "add", node, *options)
        self.addresses[name] = f"{host}:{LISTEN_PORT}"
        return self.replicas[name]

    async def remove_node(self, name: str) -> None:
        await self.run_operator_command("nodes", "remove", name)
        del self.addresses[name]
        self.replicas.pop(name).remove()

    def _install_replica(self, name: str, host: str) -> Replica:
        directory = self.directory / "cluster/nodes" / name
        config = (directory / "coordinator.toml").read_text()
        for key, value in [
            ("api_listen_address", f"{host}:{LISTEN_PORT}"),
            ("raft_listen_address", f"{host}:{LISTEN_PORT + 1}"),
            ("data_directory", "disk/data"),
        ]:
            config = re.sub(f"(?m)^{key} = .*$", f'{key} = "{value}"', config)
        config += f"\n[storage]\nupload_retention_bytes = {UPLOAD_RETENTION_BYTES}\n"
        (directory / "coordinator.toml").write_text(config)
        for port_offset in (0, 1):
            self.network.add_relay(name, host, RELAY_PORT + port_offset, LISTEN_PORT + port_offset)
        self.replicas[name] = Replica(name, directory, self.binary, self.directory / "logs" / f"{name}.log")
        return self.replicas[name]

    def start_agent(self, name: str) -> None:
        directory = self.directory / "sites" / name
        write_site_log(directory / "log.csv")
        command = [str(self.binary), "site", "--config", "site.toml"]
        self.agents[name] = Process(name, directory, command, self.directory / "logs" / f"{name}.log")
        self.agents[name].start()

    async def run_operator_command(self, *arguments: str) -> str:
        return await run_command(self.binary, self.directory, *arguments)

    def stop_processes(self) -> None:
        for agent in self.agents.values():
            agent.kill()
        for replica in self.replicas.values():
            replica.remove()
        self._network_manager.shutdown()
