"""A small task on a loopback cluster, driven only through the command line."""

import contextlib
import csv
import fcntl
import json
import os
import random
import shutil
import time

from tools.harness.cluster import Cluster, find_free_address, wait_until
from tools.harness.https import send_request

# Without these capabilities, file modes apply to root too.
DROP_CAPABILITIES = ["setpriv", "--bounding-set=-dac_override,-dac_read_search"] if os.geteuid() == 0 else []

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


def is_unlocked(directory):
    descriptor = os.open(directory, os.O_RDONLY)
    try:
        fcntl.flock(descriptor, fcntl.LOCK_SH | fcntl.LOCK_NB)
        return True
    except BlockingIOError:
        return False
    finally:
        os.close(descriptor)


class Deployment(Cluster):
    def __init__(self, binary, root):
        super().__init__(binary, root)
        self.settings = dict(SETTINGS)
        write_task_directory(root / "task")

    def start_cluster(self, *options, names="abc", network=None):
        self.create_cluster(*options, names=names)
        for name in names:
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
        reply = send_request(self.addresses[name], self.root / credentials, "GET", path)
        return reply.status, reply.body.decode(errors="replace")

    def call_as_site(self, name, method, path, body=None):
        """Calls node a with a stopped agent's key, under the current authority."""
        # A running agent renames its temporary files.
        source, ignore = self.root / name / "credentials", shutil.ignore_patterns(".tmp*")
        directory = shutil.copytree(source, self.root / "caller", ignore=ignore, dirs_exist_ok=True)
        shutil.copy(self.root / "cluster/operator/ca.pem", directory)
        return send_request(self.addresses["a"], directory, method, path, body)

    def wait_for_replica(self, name):
        """Waits until the node has applied every committed entry. A reply to a command implies only a majority."""

        def is_ready():
            with contextlib.suppress(OSError):
                return self.call_node(name, "/v1/ready")[0] == 204

        wait_until(is_ready, f"a linearizable read on {name}")

    def wait_for_leader(self):
        """Returns the leader's name, which the status lacks during an election."""
        return wait_until(lambda: self.run_command("status")["leader"], "a leader")

    def wait_for_problem(self, name, kind, text=""):
        """Returns the message of the node's problem of this kind, once it contains `text`."""

        def find_message():
            with contextlib.suppress(ConnectionError):
                problems = json.loads(self.call_node(name, "/v1/health")[1])["problems"]
                messages = (problem["message"] for problem in problems if problem["kind"] == kind)
                return next((message for message in messages if text in message), None)

        return wait_until(find_message, f"{kind} on {name} with {text!r}")

    def prepare_site(self, name, extra_config=""):
        write_log(self.root / name / "logs/log.csv", create_rows(name))
        self.invite_site(name, SITE_CONFIG + extra_config)

    def add_site(self, name, extra_config=""):
        self.prepare_site(name, extra_config)
        result = self.enrol_site(name)
        assert result.returncode == 0, result.stderr
        self.start_agent(name)

    def require_all_sites(self):
        """Enrols sites without an agent until the quorum of 60% needs all others. No round then omits a slow site."""
        site_count = self.run_command("status")["state"]["roster_size"]
        for index in range(site_count * 5 // 3 - site_count):
            self.prepare_site(f"silent-{index}")
            self.enrol_site(f"silent-{index}").check_returncode()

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

    def wait_for_stored_release(self, name):
        """Waits until the site has stored the newest release's decision. Its policy file changes before that.

        The agent stores the decisions of each reply before it sends the next heartbeat.
        """
        expected = self.run_command("releases", "list")[0]["release"]
        self.wait_for_health(name, "release", lambda release: release == expected)

    def wait_for_receipts(self, name, upload_count):
        """Waits for the receipts in the site's own history. A round can close before the site has its receipt."""

        def count_receipts():
            return self.run_command("audit", "--config", "site.toml", machine=name)["upload_count"]

        wait_until(lambda: count_receipts() >= upload_count, f"{upload_count} receipts at {name}")

    def wait_for_policy(self, name, version):
        """Returns the site's policy file once it is that of `version` and its installation is complete."""
        directory = self.root / name / "data"
        path = directory / "released/release.json"
        wait_until(lambda: path.exists() and json.loads(path.read_text())["version"] == version, f"version {version}")
        # The agent writes latest/ after released/, and holds the lock for both.
        wait_until(lambda: is_unlocked(directory), f"the lock of {directory}")
        return path.with_name("policy.onnx").read_bytes()
