"""The ledger names the operator behind each change."""

import json
import re
from concurrent.futures import ThreadPoolExecutor

from tools.harness.cluster import wait_until
from tools.harness.https import send_request


def test_every_change_names_its_operator(cluster):
    cluster.add_site("north")
    version = cluster.complete_run()["released_version"]
    cluster.complete_run()
    cluster.run_command("cluster", "issue", "night-shift", "--credentials", "night-shift")
    commands = [
        ("withdraw_release", "releases withdraw"),
        ("roll_back_release", "releases rollback"),
        ("create_release", f"releases create {version}"),
        ("resume_releases", "releases resume"),
        ("hold_releases", "releases hold"),
        ("start_run", "runs start --rounds 10000"),
        ("cancel_run", "runs cancel"),
        ("set_schedule", "schedule set 03:00 --time-zone UTC"),
        ("clear_schedule", "schedule clear"),
        ("invite_site", "sites invite south"),
        ("suspend_site", "sites suspend north"),
        ("resume_site", "sites resume north"),
        ("revoke_site", "sites revoke north"),
        ("revoke_key", "keys revoke monitor monitor"),
        ("remove_node", "nodes remove c"),
    ]
    for _, command in commands:
        cluster.run_command(*command.split(), "--credentials", "night-shift")

    changes = cluster.run_command("changes")[::-1]
    expected = [("operator", kind) for kind in ("invite_site", "start_run", "start_run")]
    expected += [("night-shift", kind) for kind, _ in commands]
    assert [(change["operator"], change["kind"]) for change in changes] == expected
    assert json.loads(cluster.call_node("a", "/v1/ledger", "cluster/operator")[1])["changes"] == changes
    operators = [release["operator"] for release in cluster.run_command("releases", "list")]
    assert operators == 3 * ["night-shift"] + 2 * [None]
    assert "night-shift cancelled run 3" in cluster.run_process("runs", "show", 3).stdout
    lines = "".join(map(cluster.read_output, "abc")).splitlines()
    assert any("withdrew version" in line and "night-shift" in line for line in lines)


def test_round_without_a_quorum_names_its_missing_sites_after_their_suspension(fleet):
    fleet.stop_process("south")
    fleet.stop_process("west")
    fleet.start_run(10_000, "--quorum-timeout", "1s")

    def find_refused_round():
        rounds = fleet.run_command("runs", "show")["rounds"]
        return next((record for record in rounds if record["reason"] and record["reported_count"] == 1), None)

    wait_until(find_refused_round, "a round without a quorum")
    fleet.run_command("sites", "suspend", "west")
    assert find_refused_round()["missing_sites"] == ["south", "west"]
    assert "; missing: south, west" in fleet.run_process("runs", "show").stdout


def test_concurrent_changes_are_logged_once_each(cluster):
    def invite_site(index):
        path, body = f"/v1/sites/site-{index}/token", {"lifetime_seconds": 3600}
        return send_request(cluster.addresses["a"], cluster.root / "cluster/operator", "POST", path, body).status

    with ThreadPoolExecutor(32) as pool:
        invited_count = list(pool.map(invite_site, range(96))).count(200)
    wait_until(lambda: cluster.read_output("a").count("answered an operator's request") >= 96, "the node's log")
    sites = re.findall(r"an operator invited site (site-\d+)", cluster.read_output("a"))
    assert len(sites) == len(set(sites)) >= invited_count > 0
