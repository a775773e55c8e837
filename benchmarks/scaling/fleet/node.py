"""The role of a replica or worker."""

import contextlib
import http.client
import json
import re
import signal
import time
import tomllib
from pathlib import Path
from typing import Any

from tools.harness.https import create_tls_context, send_request

from .machine import Machine, print_result

# The other machines must see the last barrier before the cluster loses its quorum.
EXIT_DELAY_SECONDS = 1.5


def pause_if_leader(machine: Machine, name: str, address: str, run: int, round_index: int) -> None:
    """Stops the leader from the moment that the round has half its quorum until the end of `run`."""
    connection = http.client.HTTPSConnection(address, context=create_tls_context(machine.root / "cluster/operator"))

    def fetch_peak_round() -> Any:
        connection.request("GET", "/v1/status")
        if not (record := json.load(connection.getresponse()).get("round")):
            return None
        position = (record["run"], record["index_in_run"], 2 * record["reported_count"])
        return position >= (run, round_index, record["quorum_size"]) and record

    machine.poll_until(lambda: len(machine.fetch_json("/v1/runs")) >= run)
    if machine.fetch_json("/v1/status")["leader"] != name:
        return
    with contextlib.closing(connection):
        record = machine.poll_until(fetch_peak_round, 0.005)
    machine.processes[name].send_signal(signal.SIGSTOP)
    machine.replica_addresses = sorted(machine.replica_addresses, key=address.__eq__)
    print_result(node=name, paused_in_round=record["round"], upload_count=record["reported_count"])
    machine.poll_until(lambda: machine.fetch_json(f"/v1/runs/{run}")["finished_at_ms"])
    machine.processes[name].send_signal(signal.SIGCONT)


def run_node(machine: Machine, name: str) -> None:
    machine.copy_node_directory(name)
    nodes = tomllib.loads((machine.root / name / "coordinator.toml").read_text())["nodes"]
    address, is_worker = next((node["api_address"], node.get("worker")) for node in nodes if node["name"] == name)
    machine.start_node(name, *[] if is_worker else ["--bootstrap"])
    for run, night in enumerate(machine.arguments.nights, 1):
        if night.kind == "pause":
            pause_if_leader(machine, name, address, run, night.round_count // 2)
    machine.poll_until(lambda: machine.count_barrier_entries("end"), 0.5)
    status = Path(f"/proc/{machine.processes[name].pid}/status").read_text()
    print_result(node=name, peak_memory_mb=int(re.findall(r"VmHWM:\s+(\d+)", status)[0]) * 1024 // 10**6)
    metrics = send_request(address, machine.root / "cluster/operator", "GET", "/metrics")
    (machine.root / f"{name}.metrics").write_bytes(metrics.body)
    time.sleep(EXIT_DELAY_SECONDS)
