"""Recovers three replicas from a year of history, and measures them during a run of all sites.

    cargo build --release --bin pessimist --example city
    cargo bench -p pessimist-consensus --bench history -- $PWD/year
    python3 -m benchmarks.scaling.city record trace
    python3 -m benchmarks.scaling.year year trace

The first lines of crates/consensus/benches/history.rs say which parts of that history have their full size.
"""

import argparse
import contextlib
import json
import os
import re
import resource
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from collections.abc import Callable
from functools import partial
from pathlib import Path

from tools.harness.https import send_request

from .city.machine import Machine, open_machine

REPLICA_NAMES = "abc"
PAGES = ["", "sites?search=site-01", "problems", "sites/site-000007"]
REPETITION_COUNT = 3


class YearCluster:
    def __init__(self, machine: Machine, arguments: argparse.Namespace) -> None:
        self.machine, self.arguments = machine, arguments
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        cores = sorted(os.sched_getaffinity(0))
        # Each replica has a quarter of the cores, and the generators share the last.
        quarters = [cores[index * len(cores) // 4 : (index + 1) * len(cores) // 4] or cores for index in range(4)]
        self.cores = dict(zip([*REPLICA_NAMES, "generators"], quarters, strict=True))

    def recover_replicas(self) -> None:
        machine, arguments = self.machine, self.arguments
        replicas = [f"{name}=127.0.0.1:{arguments.first_port + 2 * index}" for index, name in enumerate(REPLICA_NAMES)]
        machine.run_command("cluster", "create", "--task", arguments.trace_directory.resolve() / "task", *replicas)
        self.time_command("recover", arguments.backup.resolve(), *replicas)
        for name in REPLICA_NAMES:
            self.nodes[name] = machine.start_node(name, self.cores[name], machine.root / f"{name}.log")
        machine.wait_until(lambda: all(map(self.is_ready, REPLICA_NAMES)))
        machine.run_command("recover", "--force")
        machine.run_command("tasks", "propose", arguments.trace_directory.resolve() / "task")
        machine.run_command("tasks", "activate", "--force")

    def start_generators(self) -> list[subprocess.Popen[bytes]]:
        arguments, generators = self.arguments, []
        command = [arguments.generator_binary.resolve(), "cluster", arguments.trace_directory.resolve() / "uploads"]
        command += [f"--site-count={arguments.site_count}", f"--generator-count={len(self.cores['generators'])}"]
        self.machine.fetch_json("/v1/status")
        for index, core in enumerate(self.cores["generators"]):
            aliases = [address.replace("127.0.0.1", f"127.0.0.{index + 1}") for address in self.machine.addresses]
            options = [f"--generator-index={index}", "--addresses", *aliases]
            output_path = self.machine.root / f"sites-{index}.jsonl"
            generators.append(self.machine.start_process([*command, *options], ".", [core], output_path))
        return generators

    def fetch_text(self, name: str, path: str) -> str:
        """Returns an empty text unless the node answers with success."""
        address = self.machine.read_node_config(name)["api_address"]
        with contextlib.suppress(OSError):
            reply = send_request(address, self.machine.root / "cluster/operator", "GET", path)
            if reply.status < 300:
                return reply.body.decode() or "ok"
        return ""

    def is_ready(self, name: str) -> bool:
        return bool(self.fetch_text(name, "/v1/ready"))

    def list_voter_ids(self, name: str) -> list[int]:
        nodes = self.machine.fetch_json("/v1/status")["nodes"]
        return [node["id"] for node in nodes if (node["name"], node["role"]) == (name, "voter")]

    def time_command(self, *arguments: object, directory: str = ".") -> None:
        started_at = time.monotonic()
        self.machine.run_command(*arguments, directory=directory)
        print(f"{arguments[0]}: {time.monotonic() - started_at:.1f} s", flush=True)

    def wait_for_rounds(self, round_count: int) -> None:
        def get_last_round() -> int:
            status = self.machine.fetch_json("/v1/status")
            assert status["state"]["active_run"], f"the run has ended: {status['run']}"
            return int(status["state"]["last_round"])

        target = get_last_round() + round_count
        self.machine.wait_until(lambda: get_last_round() >= target)

    def print_memory(self, label: str) -> None:
        texts = [Path(f"/proc/{process.pid}/status").read_text() for process in self.nodes.values()]
        megabytes = [int(re.findall(r"VmRSS:\s*(\d+)", text)[0]) // 1000 for text in texts]
        print(f"memory {label}: {megabytes} MB", flush=True)

    def restart_follower(self, is_disk_lost: bool) -> str:
        """Kills a follower, and returns its name once it is a ready voter."""
        leader = self.machine.wait_until(lambda: self.machine.fetch_json("/v1/status")["leader"])
        name = next(name for name in REPLICA_NAMES if name != leader)
        lost_ids = self.list_voter_ids(name) if is_disk_lost else []
        self.nodes[name].kill()
        self.nodes[name].wait()
        if is_disk_lost:
            shutil.rmtree(self.machine.root / name / "data")
        started_at, command = time.monotonic(), [self.machine.binary, "coordinator", "--config", "coordinator.toml"]
        self.nodes[name] = self.machine.start_process(
            command, name, self.cores[name], self.machine.root / f"{name}.log"
        )
        self.machine.wait_until(lambda: self.is_ready(name) and {*self.list_voter_ids(name)} - {*lost_ids}, 0.05)
        print(
            f"{'new replica votes' if is_disk_lost else 'restart'}: {time.monotonic() - started_at:.1f} s", flush=True
        )
        return name


def measure_reply(label: str, fetch_reply: Callable[[], str]) -> None:
    seconds, sizes = [], []
    for _ in range(REPETITION_COUNT):
        started_at = time.monotonic()
        sizes.append(len(fetch_reply().encode()))
        seconds.append(f"{time.monotonic() - started_at:.2f}")
    print(f"{label}: {' '.join(seconds)} s, {max(sizes) // 1000} kB", flush=True)


def measure_replies(cluster: YearCluster) -> None:
    machine = cluster.machine
    measure_reply("status", lambda: machine.run_command("status"))
    measure_reply("status --json", lambda: machine.run_command("status", "--json"))
    measure_reply("/metrics", lambda: cluster.fetch_text("a", "/metrics"))

    def fetch_page(url: str) -> str:
        try:
            with urllib.request.urlopen(url) as response:
                return str(response.read().decode())
        except urllib.error.HTTPError as error:
            print(f"NO ANSWER: the next page has status {error.code}")
            return ""

    command = [str(machine.binary), "dashboard", "--port", "0"]
    with subprocess.Popen(command, cwd=machine.root, stdout=subprocess.PIPE, text=True) as dashboard:
        try:
            assert dashboard.stdout
            root = dashboard.stdout.readline().strip()
            for path in [*PAGES, f"versions/{machine.fetch_json('/v1/status')['state']['latest_version']}"]:
                measure_reply(f"page /{path}", partial(fetch_page, root + path))
        finally:
            dashboard.kill()


def measure_year(machine: Machine, arguments: argparse.Namespace) -> None:
    cluster = YearCluster(machine, arguments)
    cluster.recover_replicas()
    cluster.print_memory("without sites")
    generators = cluster.start_generators()
    machine.start_run(arguments.site_count, 1000, {})
    cluster.wait_for_rounds(3)
    cluster.print_memory("in the run")
    measure_replies(cluster)
    for _ in range(REPETITION_COUNT):
        cluster.wait_for_rounds(1)
        cluster.restart_follower(is_disk_lost=False)
    name, started_at = cluster.restart_follower(is_disk_lost=True), time.monotonic()
    file_count = len(os.listdir(arguments.backup / "blobs/versions"))
    machine.wait_until(lambda: len(os.listdir(machine.root / name / "data/blobs/versions")) >= file_count)
    machine.wait_until(lambda: "missing_history_files 0\n" in cluster.fetch_text(name, "/metrics"))
    print(f"it has all history files {time.monotonic() - started_at:.1f} s later", flush=True)
    cluster.wait_for_rounds(2)
    cluster.print_memory("at the end")
    run = machine.fetch_json(f"/v1/runs/{machine.fetch_json('/v1/status')['run']['run']}/cancel", b"")
    rounds = machine.fetch_json(f"/v1/rounds?from={run['first_round']}")
    print("rounds, s:", *(round((item["closed_at_ms"] - item["opened_at_ms"]) / 1000) for item in rounds))
    assert not any(generator.wait() for generator in generators), "a generator failed"
    lines = [line for path in machine.root.glob("sites-*.jsonl") for line in path.read_text().splitlines()]
    errors = [error for line in lines if line.startswith("{") and (error := json.loads(line)["error"])]
    print(f"{len(errors)} of {len(lines)} sites had a wrong answer", *errors[:1])
    if arguments.audit:
        cluster.time_command("audit")
        for _ in range(2):
            cluster.time_command("backup", "../backup", "--config", "coordinator.toml", directory="a")
    assert not errors


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("backup", type=Path)
    parser.add_argument("trace_directory", type=Path)
    parser.add_argument("--binary", type=Path, default=Path("target/release/pessimist"))
    parser.add_argument("--generator-binary", type=Path, default=Path("target/release/examples/city"))
    parser.add_argument("--work-directory", type=Path, default=Path("target"), help="holds the temporary data")
    parser.add_argument("--site-count", type=int, default=15_000, help="that of the history")
    parser.add_argument("--first-port", type=int, default=7400, help="of six on loopback")
    parser.add_argument("--audit", action="store_true", help="also time `audit` and two backups")
    arguments = parser.parse_args()
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with open_machine(arguments) as machine:
        measure_year(machine, arguments)


if __name__ == "__main__":
    main()
