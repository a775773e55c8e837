"""A withdrawal or rollback ends its policy, whatever the agent is doing."""

import json
import os
import re
import threading

import pytest
from deployment import SITE_CONFIG
from intermediaries import Relay
from test_site_policy import run_policy_command, wait_for_latest_release

from tools.harness.cluster import wait_until


def has_policy(cluster):
    return run_policy_command(cluster, "show")["has_policy"]


def release_two_versions(cluster):
    versions = []
    for _ in range(2):
        versions.append(cluster.complete_run()["released_version"])
        cluster.wait_for_policy("north", versions[-1])
    wait_for_latest_release(cluster, 2)
    return versions


def start_agent_behind_relay(cluster, relay):
    (cluster.root / "north/site.toml").write_text(f'{SITE_CONFIG}replica_addresses = ["{relay.address}"]\n')
    cluster.start_agent("north")


def test_rollback_is_installed_during_a_long_round(cluster):
    cluster.add_site("north")
    first_version, _ = release_two_versions(cluster)
    cluster.settings |= {"critic_widths": [256, 256], "critic_step_count": 500_000}
    cluster.start_run(3)
    wait_until(lambda: "imported the log run=3" in cluster.read_output("north"), "the start of the round")
    cluster.run_command("releases", "rollback")
    cluster.wait_for_policy("north", first_version)
    assert cluster.run_command("runs", "list")[0]["published_count"] == 0


@pytest.mark.parametrize("command", ["rollback", "withdraw"])
def test_missed_reversal_applies_before_the_next_release_arrives_and_survives_a_restart(cluster, command):
    cluster.add_site("north")
    first_version, _ = release_two_versions(cluster)
    cluster.stop_process("north")
    undone_hash = run_policy_command(cluster, "show")["installed"]["hash"]
    cluster.run_command("releases", command)
    cluster.run_command("releases", "create", first_version - 1)
    with Relay(cluster, cluster.root / "north/credentials") as relay:
        relay.refused_methods = {"GET"}
        start_agent_behind_relay(cluster, relay)
        wait_until(lambda: not has_policy(cluster), "the removal of the policy")
        state_path = cluster.root / "north/data/state.json"
        wait_until(
            lambda: undone_hash not in json.loads(state_path.read_text())["permitted_versions"], "the stored lease"
        )
        cluster.reboot_site("north")
        assert "withdrew or rolled back" in cluster.run_process("policy", "approve", machine="north").stderr

        (cluster.root / "north.log").unlink()
        relay.refused_methods = {"GET", "POST"}
        cluster.start_agent("north")
        wait_until(lambda: "no replica answered" in cluster.read_output("north"), "the agent's retry timeout")
        relay.refused_methods = set()
        cluster.wait_for_policy("north", first_version - 1)
        assert re.findall(r"derived the site policy release=(\d+)", cluster.read_output("north"))[0] == "4"


def test_release_whose_download_outlasts_its_withdrawal_is_not_installed(cluster):
    cluster.add_site("north")
    version = cluster.complete_run()["released_version"]
    cluster.wait_for_policy("north", version)
    cluster.stop_process("north")
    cluster.run_command("releases", "create", version - 1)
    has_started, may_finish = threading.Event(), threading.Event()

    def alter_reply(path, body):
        if path.startswith(f"/v1/versions/{version - 1}/model"):
            has_started.set()
            may_finish.wait()
        elif path.endswith("/description") and may_finish.is_set():
            # The link fails after the download's last request, while the main loop has later manifests to fetch.
            relay.refused_methods = {"GET", "POST"}
        elif path == "/v1/poll" and json.loads(body).get("withdrawal"):
            return json.dumps(json.loads(body) | {"latest_version": version + 2}).encode()
        return body

    with Relay(cluster, cluster.root / "north/credentials") as relay:
        relay.alter_reply = alter_reply
        start_agent_behind_relay(cluster, relay)
        try:
            wait_until(has_started.is_set, "the download")
            cluster.run_command("releases", "withdraw")
            wait_for_latest_release(cluster, 3)
        finally:
            may_finish.set()
        wait_until(lambda: "no replica answered" in cluster.read_output("north"), "the agent's retry timeout")
        assert "derived the site policy release=2" not in cluster.read_output("north")
        status = run_policy_command(cluster, "show")
        assert (status["has_policy"], status["latest"]["release"]) == (False, 3)


@pytest.mark.parametrize("command", ["rollback", "withdraw"])
def test_reversal_does_not_wait_for_the_fingerprint_of_the_log(cluster, command):
    cluster.add_site("north")
    release_two_versions(cluster)
    # The fingerprint reads this file, and blocks on a named pipe as on a network share that does not respond.
    os.mkfifo(cluster.root / "north/data/released/policy.trial.json")
    cluster.run_command("releases", command)
    wait_until(lambda: not has_policy(cluster), "the removal of the policy")
    if command == "withdraw":
        wait_for_latest_release(cluster, 3)


def test_rollback_applies_while_the_history_cannot_be_extended(cluster):
    cluster.add_site("north")
    cluster.add_site("south")
    cluster.add_site("west")
    release_two_versions(cluster)
    cluster.stop_process("north")
    cluster.run_command("releases", "hold")
    cluster.complete_run()
    # Like a full disk, the limit fails every write to a file, including the agent's output.
    cluster.command_prefix = ["sh", "-c", 'trap "" XFSZ; exec prlimit --fsize=0 "$@"', "sh"]
    cluster.start_agent("north")
    cluster.wait_for_health("north", "problem", lambda problem: "cannot append" in (problem or ""))
    cluster.run_command("releases", "rollback")
    wait_until(lambda: not has_policy(cluster), "the removal of the policy")
