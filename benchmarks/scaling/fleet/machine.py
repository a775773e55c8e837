"""What the roles of one machine share: processes, requests, barriers and output."""

import argparse
import http.client
import json
import math
import shutil
import sys
import threading
import time
import tomllib
from collections.abc import Callable, Iterable
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from tools.harness.cluster import Cluster
from tools.harness.https import send_request

T = TypeVar("T")
NIGHT_KINDS = {
    "plain": "the logs are unchanged",
    "following": "each log has one more day",
    "slow": "the same, and the largest site of machine 0 gets a twentieth of its core",
    "pause": "the leader's process is stopped amid the uploads of the middle round",
}
WAIT_TIMEOUT_SECONDS = 900
REQUEST_TIMEOUT_SECONDS = 5


class Night(NamedTuple):
    kind: str
    round_count: int


def parse_night(text: str) -> Night:
    kind, round_count = text.split(":")
    if kind not in NIGHT_KINDS:
        raise ValueError(text)
    return Night(kind, int(round_count))


def compute_percentiles(values: Iterable[float]) -> dict[str, float]:
    ordered = sorted(values)
    percents = (50, 99) if ordered else ()
    return {f"p{percent}": round(ordered[math.ceil(len(ordered) * percent / 100) - 1], 3) for percent in percents}


def print_result(**fields: object) -> None:
    sys.stdout.write(json.dumps(fields) + "\n")
    sys.stdout.flush()


class Machine(Cluster):
    def __init__(self, arguments: argparse.Namespace, root: Path) -> None:
        super().__init__(arguments.binary.resolve(), root)
        self.arguments = arguments
        self.exit_event = threading.Event()
        shutil.copytree(arguments.cluster_directory, root / "cluster")
        self.replica_addresses = tomllib.loads((root / "cluster/operator/replicas.toml").read_text())["addresses"]

    def __exit__(self, *_: object) -> None:
        self.exit_event.set()
        self.kill_processes()
        if self.arguments.log_directory:
            self.arguments.log_directory.mkdir(parents=True, exist_ok=True)
            for pattern in [*(f"{name}.*" for name in self.arguments.nodes), "*.onnx"]:
                for path in self.root.glob(pattern):
                    shutil.copy(path, self.arguments.log_directory)

    def poll_until(self, get_value: Callable[[], T | None], interval_seconds: float = 0.2) -> T:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not (value := get_value()):
            if self.exit_event.wait(interval_seconds) or time.monotonic() > deadline:
                raise TimeoutError(f"no result from {get_value.__qualname__}")
        return value

    def fetch_json(self, path: str, body: object = None) -> Any:
        """Asks the replicas in turn until one answers. With a `body`, the method is POST."""

        def try_request() -> tuple[Any] | None:
            address, *others = self.replica_addresses
            method, credentials = "GET" if body is None else "POST", self.root / "cluster/operator"
            try:
                reply = send_request(address, credentials, method, path, body, REQUEST_TIMEOUT_SECONDS)
                if reply.status < 500:
                    return (reply.parse_json(),)
            except (OSError, http.client.HTTPException):
                pass
            self.replica_addresses = [*others, address]
            return None

        return self.poll_until(try_request)[0]

    def enter_barrier(self, name: str, index: int = 0) -> None:
        """An invited site is visible to all machines and counts in no round. The prefix sorts it first."""
        self.fetch_json(f"/v1/sites/0-{name}-{index}/token", {"lifetime_seconds": 1})

    def count_barrier_entries(self, name: str) -> int:
        limit = (len(self.arguments.nights) + 2) * self.arguments.machine_count + 1
        return sum(report["id"].startswith(f"0-{name}-") for report in self.fetch_json(f"/v1/sites?{limit=}"))
