"""Runs the commands of docs/deploy.md and docs/site.md as they are printed, with machines as directories."""

import datetime
import json
import os
import re
import shutil
import subprocess
import zoneinfo
from pathlib import Path

from deployment import SITES, create_rows, write_log

from tools.harness.cluster import find_free_address, wait_until
from tools.harness.https import TIMEOUT_SECONDS

DOCS = Path(__file__).resolve().parents[2] / "docs"
MACHINES = {
    "# On the administrator's machine": ["."],
    "# On replicas a, b and c": ["a", "b", "c"],
    "# On replica d": ["d"],
    "# On each site": SITES,
}


class Manual:
    def __init__(self, deployment):
        self.deployment = deployment
        self.replacements = {f"{name}.example.org:7400": find_free_address() for name in "abcd"}
        self.blocks = {}
        for page in ["deploy.md", "site.md"]:
            for section in (DOCS / page).read_text().split("\n## ")[1:]:
                self.blocks[section.splitlines()[0]] = re.findall(r"```sh\n(.*?)```", section, re.DOTALL)

    def run_block(self, heading):
        """Runs the section's next block, and returns what it printed."""
        comment, *lines = self.blocks[heading].pop(0).splitlines()
        return "".join(self.run_line(machine, line) for machine in MACHINES[comment] for line in lines)

    def run_line(self, machine, line):
        for old, new in self.replacements.items():
            line = line.replace(old, new)
        if line.startswith(("pessimist coordinator ", "pessimist site ")):
            self.deployment.start_process(machine, *line.split()[1:])
            return ""
        environment = os.environ | {"PATH": f"{self.deployment.binary.parent}:{os.environ['PATH']}"}
        options = {"cwd": self.deployment.root / machine, "env": environment, "timeout": 2 * TIMEOUT_SECONDS}
        result = subprocess.run(line, shell=True, capture_output=True, text=True, **options)
        assert result.returncode == 0, f"{line}\n{result.stdout}{result.stderr}"
        print(f"$ {line}\n{result.stdout}")
        return result.stdout


def test_manual_deploys_runs_a_night_replaces_a_replica_and_revokes_a_site(deployment):
    manual, root = Manual(deployment), deployment.root
    manual.run_block("Create the cluster")
    for name in "abc":
        deployment.copy_node_directory(name)
    manual.run_block("Start the replicas")
    deployment.wait_for_nodes(3)
    assert "leader" in manual.run_block("Start the replicas")

    manual.run_block("Invite the sites")
    site_config = re.search(r"```toml\n(.*?)```", (DOCS / "site.md").read_text(), re.DOTALL)[1]
    for name in SITES:
        write_log(root / name / "logs/export.csv", create_rows(name))
        (root / name / "site.toml").write_text(site_config)
        shutil.copy(root / "task/task.toml", root / name)
        shutil.copy(root / f"{name}.token", root / name / "site.token")
    manual.run_block("Describe the log")
    manual.run_block("Enrol and start")

    start = datetime.datetime.now(zoneinfo.ZoneInfo("Europe/Helsinki")) + datetime.timedelta(seconds=75)
    manual.replacements |= {
        "set 01:00": f"set {start:%H:%M}",
        "by 05:30": f"by {start + datetime.timedelta(hours=4):%H:%M}",
        "--rounds 40": f"--rounds 40 --settings '{json.dumps(deployment.settings)}'",
    }
    assert "Release 1 is version" in manual.run_block("Schedule the night")
    [run] = deployment.run_command("runs", "list")
    assert (list(run["trigger"]), run["status"], run["published_count"]) == (["scheduled"], "completed", 40)
    for name in SITES:
        deployment.wait_for_policy(name, run["released_version"])
    assert manual.run_block("Check your receipts").count("Violations: 0") == 3

    manual.run_block("Replace a replica")
    deployment.copy_node_directory("d")
    manual.run_block("Replace a replica")
    manual.run_block("Replace a replica")
    deployment.stop_process("c")
    shutil.rmtree(root / "c")
    members = [node["member"] for node in deployment.run_command("nodes", "list")]
    assert sorted((member["name"], member["role"]) for member in members) == [(name, "voter") for name in "abd"]
    new_address = manual.replacements["d.example.org:7400"]
    wait_until(lambda: new_address in (root / "north/credentials/replicas.toml").read_text(), "the new address")

    assert "Violations: 0" in manual.run_block("Revoke a site")
    assert deployment.processes["west"].wait(TIMEOUT_SECONDS) == 77
    assert "revoked" in deployment.read_output("west")

    # With a stopped, the run needs the new replica's vote and copies.
    deployment.stop_process("a")
    run = deployment.complete_run()
    version = deployment.run_command("versions", "show", run["released_version"])
    assert [upload["site"] for upload in version["uploads"]] == ["north", "south"]
    assert not any(manual.blocks.values()), "the manual has commands that this test does not run"
