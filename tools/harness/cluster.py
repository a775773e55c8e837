"""A cluster on loopback, set up through the command line as docs/deploy.md describes."""

import fcntl
import json
import os
import random
import shutil
import socket
import subprocess
import tempfile
import time
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, Self, TypeVar

from blake3 import blake3

from .https import TIMEOUT_SECONDS

T = TypeVar("T")

# Below the ephemeral range, the range of `pessimist local`, and the default port that some tests name.
PORTS = range(2048, 7400, 2)
# A port is unbound while its node is stopped, so a successful bind does not show that it is unassigned.
_assigned_ports: set[int] = set()
# Each process locks the byte at each of its ports until it exits.
_port_lock_descriptor = os.open(
    f"{tempfile.gettempdir()}/pessimist-test-ports-{os.geteuid()}", os.O_CREAT | os.O_RDWR, 0o600
)


def find_free_address() -> str:
    """Returns a loopback address whose port and next port are free, and that no running test process has returned."""
    for port in random.SystemRandom().sample(PORTS, len(PORTS)):
        if port in _assigned_ports:
            continue
        with socket.socket() as first, socket.socket() as second:
            try:
                fcntl.lockf(_port_lock_descriptor, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, port)
                first.bind(("127.0.0.1", port))
                second.bind(("127.0.0.1", port + 1))
            except OSError:
                continue
        _assigned_ports.add(port)
        return f"127.0.0.1:{port}"
    raise OSError(f"no port in {PORTS} is free")


def wait_until(get_value: Callable[[], T], description: str) -> T:
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout while waiting for {description}"
        time.sleep(0.1)
    return value


class Cluster:
    """Each machine is a directory under `root`. The operator's is `root` itself, which holds the directory `task`."""

    def __init__(self, binary: Path, root: Path) -> None:
        self.binary, self.root = binary, root
        self.addresses: dict[str, str] = {}
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        # For every process, and for that of one machine.
        self.environment: dict[str, str] = {}
        self.environments: dict[str, dict[str, str]] = {}
        # A command that executes its arguments, such as prlimit.
        self.command_prefix: list[str] = []

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.kill_processes()

    def run_process(self, *arguments: object, machine: str = ".") -> subprocess.CompletedProcess[str]:
        command = [str(self.binary), *map(str, arguments)]
        directory, environment = self.root / machine, os.environ | self.environment
        return subprocess.run(
            command, cwd=directory, env=environment, capture_output=True, text=True, timeout=TIMEOUT_SECONDS
        )

    def run_command(self, *arguments: object, machine: str = ".") -> Any:
        """Returns the JSON result. The command must succeed."""
        result = self.run_process(*arguments, "--json", machine=machine)
        assert result.returncode == 0, result.stdout + result.stderr
        return json.loads(result.stdout)

    def start_process(self, machine: str, *arguments: str, binary: Path | None = None) -> None:
        with (self.root / f"{machine}.log").open("a") as log:
            command = [*self.command_prefix, str(binary or self.binary), *arguments]
            environment = os.environ | self.environment | self.environments.get(machine, {})
            self.processes[machine] = subprocess.Popen(
                command, cwd=self.root / machine, env=environment, stdout=log, stderr=log
            )

    def stop_process(self, machine: str) -> None:
        process = self.processes.pop(machine)
        process.terminate()
        process.wait(TIMEOUT_SECONDS)

    def kill_process(self, machine: str) -> None:
        process = self.processes.pop(machine)
        process.kill()
        process.wait()

    def kill_processes(self) -> None:
        for machine in list(self.processes):
            self.kill_process(machine)
        for path in self.root.glob("*/coordinator.toml"):
            self.lose_power(path.parent.name)
        for path in [*self.root.glob("*/site.toml"), *self.root.glob("sites/*/site.toml")]:
            self.reboot_site(str(path.parent.relative_to(self.root)))

    def get_lease_directory(self, name: str) -> Path:
        digest = blake3(bytes((self.root / name).resolve() / "data")).hexdigest()
        return Path(f"/dev/shm/pessimist-lease-{digest[:32]}-{os.geteuid()}")

    def reboot_site(self, name: str) -> None:
        """Kills the agent if it runs, and deletes what its machine keeps in memory."""
        if name in self.processes:
            self.kill_process(name)
        shutil.rmtree(self.get_lease_directory(name), ignore_errors=True)

    def lose_power(self, name: str) -> None:
        """Kills the node if it runs, and deletes what its machine keeps in memory."""
        if name in self.processes:
            self.kill_process(name)
        config = tomllib.loads((self.root / name / "coordinator.toml").read_text())
        for node in config["nodes"]:
            if node["name"] == config["name"]:
                Path(f"/dev/shm/pessimist-{os.geteuid()}", node["raft_address"]).unlink(missing_ok=True)

    def read_output(self, machine: str) -> str:
        return (self.root / f"{machine}.log").read_text()

    def copy_node_directory(self, name: str) -> None:
        shutil.copytree(self.root / "cluster/nodes" / name, self.root / name)
        path = self.root / name / "coordinator.toml"
        path.write_text(f'{path.read_text()}\n[sandbox]\nallowed_paths = ["{self.control_directory}"]\n')

    def recover_cluster(self, source: object, *arguments: object) -> Any:
        """Copies the new epoch's credentials and data to the replicas, and returns the summary."""
        summary = self.run_command("recover", source, *arguments)
        for directory in summary["directories"]:
            self.install_epoch(Path(directory).name)
        return summary

    def install_epoch(self, name: str) -> None:
        if not (self.root / name).exists():
            self.copy_node_directory(name)
        for part in ("credentials", "data"):
            shutil.copytree(self.root / "cluster/nodes" / name / part, self.root / name / part, dirs_exist_ok=True)

    @property
    def control_directory(self) -> Path:
        """The only directory that a reference command shares with its test."""
        (self.root / "control").mkdir(exist_ok=True)
        return self.root / "control"

    def activate_task(self, files: dict[str, str]) -> None:
        """Writes `files` into the task directory, and makes that the active task."""
        for name, text in files.items():
            (self.root / "task" / name).write_text(text)
        self.run_command("tasks", "propose", "task")
        self.run_command("tasks", "activate", "--force")

    def start_node(self, name: str, *options: str, binary: Path | None = None) -> None:
        self.start_process(name, "coordinator", "--config", "coordinator.toml", *options, binary=binary)

    def restart_node(self, name: str) -> None:
        self.stop_process(name)
        self.start_node(name)

    def create_cluster(self, *options: object, names: Iterable[str] = "abc") -> None:
        self.addresses = {name: find_free_address() for name in names}
        replicas = [f"{name}={address}" for name, address in self.addresses.items()]
        self.run_command("cluster", "create", "--task", "task", *replicas, *options)
        for name in self.addresses:
            self.copy_node_directory(name)

    def wait_for_nodes(self, voter_count: int) -> None:
        def count_ready_voters() -> int:
            nodes = [node for node in self.run_command("nodes", "list") if node["member"] and node["health"]]
            return sum(node["member"]["role"] == "voter" and node["health"]["is_ready"] for node in nodes)

        wait_until(lambda: count_ready_voters() == voter_count, f"{voter_count} ready replicas")

    def invite_site(self, name: str, config: str) -> None:
        (self.root / name).mkdir(exist_ok=True)
        (self.root / name / "site.toml").write_text(config)
        (self.root / name / "site.token").write_text(self.run_command("sites", "invite", name)["token"])

    def enrol_site(self, name: str) -> subprocess.CompletedProcess[str]:
        return self.run_process("enrol", "--config", "site.toml", "--token-file", "site.token", machine=name)

    def start_agent(self, name: str, *options: str) -> None:
        self.start_process(name, "site", "--config", "site.toml", *options)
