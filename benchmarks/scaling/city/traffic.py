"""Counts the bytes of one real agent's night on a slow link."""

import argparse
import json
import os

from tools.harness.proxy import Connection, SiteProxy

from .machine import open_machine
from .record import start_agent

LOGIN = "site:password"


class CountingProxy(SiteProxy):
    """Counts the TLS bytes, without the headers of TCP and IP."""

    chunk_bytes = 1200
    byte_count = 0

    async def admit_chunk(self, connection: Connection, direction: str, data: bytes) -> bool:
        self.byte_count += len(data)
        return await super().admit_chunk(connection, direction, data)


def measure_traffic(arguments: argparse.Namespace) -> None:
    cores = sorted(os.sched_getaffinity(0))
    addresses = {name: f"127.0.0.1:{arguments.first_port + 2 * index}" for index, name in enumerate("abc")}
    routes = {address: address for address in addresses.values()}
    with open_machine(arguments) as machine, CountingProxy(routes, LOGIN, arguments.kilobit_rate * 125) as proxy:
        machine.run_command("generate", "task", "--sites=4", "--form=buildings", f"--seed={arguments.seed}")
        machine.run_command("cluster", "create", "--task", "task", *map("=".join, addresses.items()))
        for name in addresses:
            machine.start_node(name, cores, machine.root / f"{name}.log")
        logs = sorted(machine.root.glob("task/sites/*.parquet"))
        for index, path in enumerate(logs):
            start_agent(machine, path, cores[index], "" if index else f'proxy = "http://{LOGIN}@{proxy.address}"\n')
        machine.start_run(len(logs), arguments.round_count, {})
        start_count, start_upload_count = proxy.byte_count, proxy.uploaded_byte_count
        machine.wait_until(lambda: machine.fetch_json("/v1/runs/1")["finished_at_ms"])
        run, uploads = machine.fetch_json("/v1/runs/1"), machine.fetch_json(f"/v1/sites/{logs[0].stem}/uploads")
        result = {
            "night_seconds": (run["finished_at_ms"] - run["started_at_ms"]) / 1000,
            "byte_count": proxy.byte_count - start_count,
            "sent_byte_count": proxy.uploaded_byte_count - start_upload_count,
            "upload_count": len(uploads),
            "merged_count": sum(upload["status"] == "merged" for upload in uploads),
        }
        print(json.dumps(result))
