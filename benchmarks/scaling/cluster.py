"""Three replicas on loopback, with one enrolled site for the site's endpoints."""

import json
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

from tools.harness.cluster import Cluster
from tools.harness.https import Reply, send_request

from .processes import Runner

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


class TimedCluster(Cluster):
    def __init__(self, runner: Runner) -> None:
        self.runner = runner
        super().__init__(runner.binary, runner.directory)
        self.command_prefix = ["prlimit", f"--data={runner.memory_cap_bytes}"]
        runner.run_command("generate task --sites 4 --scale 0.01")
        # Every candidate passes the gate, so that each round adds a version.
        path = runner.directory / "task/task.toml"
        path.write_text(path.read_text().replace('builtin = "heating"', 'command = ["sh", "-c", "echo 1"]'))
        self.create_cluster(names=REPLICA_NAMES)

    @contextmanager
    def run_replicas(self) -> Iterator[float]:
        """Yields the seconds until the cluster answered."""
        started_at = time.monotonic()
        try:
            for name in REPLICA_NAMES:
                self.start_node(name, "--bootstrap")
            self.runner.run_command("runs list")
            while self.send_request("operator", "GET", "/v1/ready").status != 204:
                time.sleep(0.05)
            yield time.monotonic() - started_at
        finally:
            for machine in list(self.processes):
                self.stop_process(machine)

    def time_enrolment(self, site: str = SITE, config: str = 'logs = ["../task/sites"]') -> float:
        self.invite_site(site, f'credentials_directory = "credentials"\ndata_directory = "data"\n{config}\n')
        return self.runner.run_command(f"enrol --config {site}/site.toml --token-file {site}/site.token").seconds

    def wait_for_round(self) -> Any:
        while not (round_record := self.send_request("site", "POST", "/v1/poll", {}).parse_json()["round"]):
            time.sleep(0.05)
        return round_record

    def send_request(self, role: str, method: str, path: str, body: object = None, node: str = "a") -> Reply:
        credentials = f"{SITE}/credentials" if role == "site" else f"cluster/{role}"
        return send_request(self.addresses[node], self.root / credentials, method, path, body)
