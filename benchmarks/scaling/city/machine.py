"""The processes and the operator's requests of one machine. It needs only the standard library."""

import argparse
import contextlib
import http.client
import os
import shutil
import subprocess
import tempfile
import threading
import time
import tomllib
from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any

from tools.harness.https import send_request

WAIT_TIMEOUT_SECONDS = 3600
REQUEST_TIMEOUT_SECONDS = 10


class Machine:
    def __init__(self, binary: Path, root: Path) -> None:
        self.binary, self.root = binary.resolve(), root.resolve()
        self.processes: list[subprocess.Popen[bytes]] = []
        self.exit_event = threading.Event()
        self.addresses: list[str] = []
        self.runtime_records: list[Path] = []

    def run_command(self, *arguments: object, directory: str = ".") -> str:
        command = [str(self.binary), *map(str, arguments)]
        return subprocess.check_output(command, cwd=self.root / directory, text=True)

    def start_process(
        self, command: Sequence[object], directory: str, cores: Iterable[int], output_path: Path
    ) -> subprocess.Popen[bytes]:
        pinned_command = ["taskset", "-c", ",".join(map(str, cores)), *map(str, command)]
        with output_path.open("a") as output:
            process = subprocess.Popen(pinned_command, cwd=self.root / directory, stdout=output, stderr=output)
        self.processes.append(process)
        return process

    def read_node_config(self, name: str) -> Any:
        nodes = tomllib.loads((self.root / "cluster/nodes" / name / "coordinator.toml").read_text())["nodes"]
        return next(node for node in nodes if node["name"] == name)

    def list_shards(self) -> list[str]:
        names = sorted(path.name for path in (self.root / "cluster/nodes").iterdir())
        return [name for name in names if self.read_node_config(name).get("worker")]

    def add_shard(self, name: str) -> None:
        self.run_command("nodes", "add", f"{name}={self.read_node_config(name)['api_address']}", "--shard")

    def start_node(self, name: str, cores: Iterable[int], log_path: Path) -> subprocess.Popen[bytes]:
        raft_address = self.read_node_config(name)["raft_address"]
        self.runtime_records.append(Path(f"/dev/shm/pessimist-{os.geteuid()}", raft_address))
        shutil.copytree(self.root / "cluster/nodes" / name, self.root / name, dirs_exist_ok=True)
        path = self.root / name / "coordinator.toml"
        # Each generator has its own loopback address for a node.
        path.write_text(path.read_text().replace('api_listen_address = "127.0.0.1:', 'api_listen_address = "0.0.0.0:'))
        command = [self.binary, "coordinator", "--config", "coordinator.toml", "--bootstrap"]
        return self.start_process(command, name, cores, log_path)

    def wait_until(self, get_value: Callable[[], Any], interval_seconds: float = 0.5) -> Any:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not (value := get_value()):
            if self.exit_event.wait(interval_seconds) or time.monotonic() > deadline:
                raise TimeoutError(f"no result from {get_value.__qualname__}")
        return value

    def fetch_json(self, path: str, body: object = None) -> Any:
        """Asks the replicas in turn until one answers. With a `body`, the method is POST."""
        credentials, method = self.root / "cluster/operator", "GET" if body is None else "POST"
        self.addresses = self.addresses or tomllib.loads((credentials / "replicas.toml").read_text())["addresses"]

        def try_request() -> tuple[Any] | None:
            address, *others = self.addresses
            with contextlib.suppress(OSError, http.client.HTTPException):
                reply = send_request(address, credentials, method, path, body, REQUEST_TIMEOUT_SECONDS)
                if reply.status < 500:
                    return (reply.parse_json(),)
            self.addresses = [*others, address]
            return None

        return self.wait_until(try_request)[0]

    def start_run(self, site_count: int, round_count: int, timing: dict[str, int]) -> None:
        self.wait_until(lambda: self.fetch_json("/v1/status")["live_site_count"] == site_count)
        self.fetch_json("/v1/runs", {"request_id": "1", "parameters": {"round_count": round_count, "timing": timing}})

    def enter_barrier(self, name: str) -> None:
        """An invited site is visible to all machines and counts in no round. The prefix sorts it first."""
        self.fetch_json(f"/v1/sites/0-{name}/token", {"lifetime_seconds": 1})

    def wait_for_barriers(self, names: Iterable[str]) -> None:
        expected = {f"0-{name}" for name in names}
        self.wait_until(lambda: expected <= {site["id"] for site in self.fetch_json("/v1/sites?limit=100")}, 1)


@contextlib.contextmanager
def open_machine(arguments: argparse.Namespace) -> Iterator[Machine]:
    with tempfile.TemporaryDirectory(dir=arguments.work_directory) as directory:
        machine = Machine(arguments.binary, Path(directory))
        try:
            yield machine
        finally:
            machine.exit_event.set()
            for process in machine.processes:
                process.kill()
                process.wait()
            for path in machine.runtime_records:
                path.unlink(missing_ok=True)
