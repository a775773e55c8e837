"""Three replicas on loopback, with one enrolled site for the site's endpoints."""

import http.client
import json
import ssl
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from typing import Any

from processes import Runner

FIRST_PORT = 9740
REPLICA_NAMES = ["a", "b", "c"]
SITE = "probe"
# Learning is cut to a minimum, since only the amount of history matters here.
SETTINGS = json.dumps(
    {
        **{f"{network}_widths": [16] for network in ("policy", "critic", "dynamics")},
        **{f"{network}_step_count": 10 for network in ("policy", "critic", "dynamics")},
        "probe_count": 64,
        "rollout_count": 4,
    }
)


@dataclass
class Reply:
    status: int
    body: bytes
    seconds: float

    def parse_json(self) -> Any:
        assert self.status == 200, self.body
        return json.loads(self.body)


class Cluster:
    def __init__(self, runner: Runner) -> None:
        self.runner = runner
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        runner.run_command("generate task --sites 4 --scale 0.01")
        # Every candidate passes the gate, so that each round adds a version.
        path = runner.directory / "task/task.toml"
        path.write_text(path.read_text().replace('builtin = "heating"', 'command = ["sh", "-c", "echo 1"]'))
        addresses = [f"{name}=127.0.0.1:{FIRST_PORT + 2 * index}" for index, name in enumerate(REPLICA_NAMES)]
        runner.run_command(f"cluster create --task task {' '.join(addresses)}")

    def start_node(self, name: str) -> None:
        command = f"coordinator --bootstrap --config cluster/nodes/{name}/coordinator.toml"
        self.processes[name] = self.runner.start_process(command)

    @contextmanager
    def run_replicas(self) -> Iterator[float]:
        """Yields the seconds until the cluster answered."""
        started_at = time.monotonic()
        try:
            for name in REPLICA_NAMES:
                self.start_node(name)
            self.runner.run_command("runs list")
            while self.send_request("operator", "GET", "/v1/ready").status != 204:
                time.sleep(0.05)
            yield time.monotonic() - started_at
        finally:
            while self.processes:
                _, process = self.processes.popitem()
                process.terminate()
                process.wait()

    def enrol_site(self, site: str = SITE, config_name: str = "site", config: str = 'logs = ["task/sites"]') -> float:
        directories = f'credentials_directory = "cluster/{config_name}"\ndata_directory = "data/{config_name}"'
        (self.runner.directory / f"{config_name}.toml").write_text(f"{directories}\n{config}\n")
        self.runner.run_command(f"sites invite {site} >token")
        return self.runner.run_command(f"enrol --config {config_name}.toml --token-file token").seconds

    def wait_for_round(self) -> Any:
        while not (round_record := self.send_request("site", "POST", "/v1/poll", {}).parse_json()["round"]):
            time.sleep(0.05)
        return round_record

    def send_request(self, role: str, method: str, path: str, body: object = None, port: int = FIRST_PORT) -> Reply:
        """`body` is bytes or a JSON value. The time excludes the TLS handshake."""
        credentials = self.runner.directory / "cluster" / role
        context = ssl.create_default_context(cafile=credentials / "ca.pem")
        context.load_cert_chain(credentials / "certificate.pem", credentials / "key.pem")
        connection = http.client.HTTPSConnection("127.0.0.1", port, context=context)
        connection.connect()
        encoded = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
        started_at = time.monotonic()
        connection.request(method, path, encoded, {"Content-Type": "application/json"})
        response = connection.getresponse()
        reply = Reply(response.status, response.read(), time.monotonic() - started_at)
        connection.close()
        return reply
