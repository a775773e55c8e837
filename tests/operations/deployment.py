"""A small cluster on loopback, driven only through the command line."""

import contextlib
import csv
import http.client
import json
import os
import random
import shutil
import socket
import ssl
import subprocess
import time

TASK = """\
name = "tank"
step_seconds = 300
discount = 0.9

[columns]
timestamp = "timestamp"
series = "series"
reward = "reward"

[[observations]]
name = "level"
min = 0.0
max = 1000.0

[[actions]]
name = "inflow"
min = 0.0
max = 1000.0

[reference]
log = "reference.csv"
command = ["sh", "check.sh"]
"""
NEW_SENSOR = '\n[[observations]]\nname = "outflow"\nmin = 0.0\nmax = 1000.0\n'
# These tests concern operations, so learning is cut to a minimum and every policy passes the gate.
SETTINGS = {
    "policy_widths": [16],
    "critic_widths": [16],
    "dynamics_widths": [16],
    "dynamics_step_count": 10,
    "critic_step_count": 10,
    "policy_step_count": 10,
    "probe_count": 64,
}
SITE_CONFIG = """\
credentials_directory = "credentials"
data_directory = "data"
logs = ["logs"]
shared_columns = ["timestamp", "series", "level", "inflow", "outflow", "reward"]
"""
SITES = ["north", "south", "west"]
TIMEOUT_SECONDS = 240


def create_rows(seed, row_count=600, first_row=0):
    generator = random.Random(seed)
    level, rows = 500.0, []
    for index in range(first_row, first_row + row_count):
        inflow, outflow = generator.uniform(400, 600), generator.uniform(450, 550)
        rows.append(
            {
                "timestamp": time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(1_700_000_100 + 300 * index)),
                "series": "tank",
                "level": round(level, 1),
                "outflow": round(outflow, 1),
                "inflow": round(inflow, 1),
                "reward": round(-abs(level - 500), 1),
            }
        )
        level += 0.2 * (inflow - outflow) + 0.1 * (500 - level)
    return rows


def write_log(path, rows, omitted_column=None):
    path.parent.mkdir(parents=True, exist_ok=True)
    with path.open("w", newline="") as file:
        writer = csv.DictWriter(file, [name for name in rows[0] if name != omitted_column], extrasaction="ignore")
        writer.writeheader()
        writer.writerows(rows)


def write_task_directory(directory):
    write_log(directory / "reference.csv", create_rows("reference"))
    (directory / "task.toml").write_text(TASK)
    (directory / "check.sh").write_text("echo 1.0\n")


def find_free_address():
    """Returns a loopback address whose port and next port are free, below the ephemeral range."""
    while True:
        port = random.SystemRandom().randrange(10000, 32000, 2)
        with socket.socket() as first, socket.socket() as second:
            try:
                first.bind(("127.0.0.1", port))
                second.bind(("127.0.0.1", port + 1))
            except OSError:
                continue
        return f"127.0.0.1:{port}"


def wait_until(get_value, description):
    deadline = time.monotonic() + TIMEOUT_SECONDS
    while not (value := get_value()):
        assert time.monotonic() < deadline, f"timeout while waiting for {description}"
        time.sleep(0.1)
    return value


class Deployment:
    """Each machine is a directory under `root`. The operator's is `root` itself."""

    def __init__(self, binary, root):
        self.binary, self.root = binary, root
        self.addresses, self.processes, self.environments = {}, {}, {}
        self.settings = dict(SETTINGS)
        write_task_directory(root / "task")

    def run_process(self, *arguments, machine="."):
        command = [self.binary, *map(str, arguments)]
        return subprocess.run(command, cwd=self.root / machine, capture_output=True, text=True, timeout=TIMEOUT_SECONDS)

    def run_command(self, *arguments, machine="."):
        """Returns the JSON result. The command must succeed."""
        result = self.run_process(*arguments, "--json", machine=machine)
        assert result.returncode == 0, result.stdout + result.stderr
        return json.loads(result.stdout)

    def start_process(self, machine, *arguments, binary=None):
        with (self.root / f"{machine}.log").open("a") as log:
            command = [binary or self.binary, *arguments]
            options = {"cwd": self.root / machine, "env": os.environ | self.environments.get(machine, {})}
            self.processes[machine] = subprocess.Popen(command, stdout=log, stderr=log, **options)

    def stop_process(self, machine):
        process = self.processes.pop(machine)
        process.terminate()
        process.wait(TIMEOUT_SECONDS)

    def kill_processes(self):
        while self.processes:
            _, process = self.processes.popitem()
            process.kill()
            process.wait()

    def read_output(self, machine):
        return (self.root / f"{machine}.log").read_text()

    def copy_node_directory(self, name):
        shutil.copytree(self.root / "cluster/nodes" / name, self.root / name)

    def start_node(self, name, *options, binary=None):
        self.start_process(name, "coordinator", "--config", "coordinator.toml", *options, binary=binary)

    def restart_node(self, name):
        self.stop_process(name)
        self.start_node(name)

    def start_cluster(self, *options, names="abc", network=None):
        self.addresses = {name: find_free_address() for name in names}
        replicas = [f"{name}={address}" for name, address in self.addresses.items()]
        self.run_command("cluster", "create", "--task", "task", *replicas, *options)
        for name in self.addresses:
            self.copy_node_directory(name)
            if network:
                self.insert_relays(name, network)
            self.start_node(name, "--bootstrap")
        self.wait_for_nodes(len(names))

    def insert_relays(self, name, network):
        path = self.root / name / "coordinator.toml"
        public_port, port = (int(address.split(":")[1]) for address in (self.addresses[name], find_free_address()))
        for offset in (0, 1):
            prefix = 'listen_address = "127.0.0.1:'
            path.write_text(path.read_text().replace(f"{prefix}{public_port + offset}", f"{prefix}{port + offset}"))
            network.add_relay(name, "127.0.0.1", public_port + offset, port + offset)

    def call_node(self, name, path, credentials="cluster/monitor"):
        """Returns the status and the body of a GET request."""
        directory = self.root / credentials
        context = ssl.create_default_context(cafile=directory / "ca.pem")
        context.load_cert_chain(directory / "certificate.pem", directory / "key.pem")
        connection = http.client.HTTPSConnection(self.addresses[name], context=context, timeout=TIMEOUT_SECONDS)
        with contextlib.closing(connection):
            connection.request("GET", path)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def wait_for_problem(self, name, kind):
        """Returns the message of the node's problem of this kind."""

        def find_message():
            with contextlib.suppress(ConnectionError):
                problems = json.loads(self.call_node(name, "/v1/health")[1])["problems"]
                return next((problem["message"] for problem in problems if problem["kind"] == kind), None)

        return wait_until(find_message, f"{kind} on {name}")

    def wait_for_nodes(self, voter_count):
        def count_ready_voters():
            nodes = [node for node in self.run_command("nodes", "list") if node["member"] and node["health"]]
            return sum(node["member"]["role"] == "voter" and node["health"]["is_ready"] for node in nodes)

        wait_until(lambda: count_ready_voters() == voter_count, f"{voter_count} ready replicas")

    def prepare_site(self, name, extra_config=""):
        write_log(self.root / name / "logs/log.csv", create_rows(name))
        (self.root / name / "site.toml").write_text(SITE_CONFIG + extra_config)
        (self.root / name / "site.token").write_text(self.run_command("sites", "invite", name)["token"])

    def enrol_site(self, name):
        return self.run_process("enrol", "--config", "site.toml", "--token-file", "site.token", machine=name)

    def start_agent(self, name):
        self.start_process(name, "site", "--config", "site.toml")

    def add_site(self, name, extra_config=""):
        self.prepare_site(name, extra_config)
        result = self.enrol_site(name)
        assert result.returncode == 0, result.stderr
        self.start_agent(name)

    def start_run(self, round_count, *options):
        settings = json.dumps(self.settings)
        return self.run_command("runs", "start", "--rounds", round_count, "--settings", settings, *options)["run"]

    def complete_run(self, round_count=3):
        run = self.start_run(round_count, "--wait")
        assert (run["status"], run["published_count"]) == ("completed", round_count)
        return run

    def wait_for_rounds(self, round_count):
        """Waits until the active run has published `round_count` more versions."""
        target = self.run_command("runs", "list")[0]["published_count"] + round_count
        wait_until(lambda: self.run_command("runs", "list")[0]["published_count"] >= target, "more versions")

    def get_site(self, name):
        return next(site for site in self.run_command("sites", "list") if site["id"] == name)

    def wait_for_health(self, name, key, is_expected=bool):
        def get_matching_health():
            health = self.get_site(name)["health"]
            return health if health and is_expected(health[key]) else None

        return wait_until(get_matching_health, f"the {key} of {name}")[key]

    def wait_for_policy(self, name, version):
        """Returns the site's policy file once it is that of `version`."""
        path = self.root / name / "data/released/release.json"
        wait_until(lambda: path.exists() and json.loads(path.read_text())["version"] == version, f"version {version}")
        return path.with_name("policy.onnx").read_bytes()
