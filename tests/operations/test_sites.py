"""Enrolment, proxies, certificates and the agent's life cycle."""

import json
import os
import re
import shutil
import time

from deployment import SITES, create_rows, write_log

from tools.harness.cluster import wait_until
from tools.harness.https import TIMEOUT_SECONDS, send_request
from tools.harness.proxy import SiteProxy


def test_token_works_once_and_a_new_enrolment_invalidates_the_old_key(cluster):
    cluster.add_site("north")
    shutil.copytree(cluster.root / "north", cluster.root / "copy", ignore=shutil.ignore_patterns("data"))
    key = (cluster.root / "copy/credentials/key.pem").read_text()
    result = cluster.enrol_site("copy")
    assert result.returncode == 1 and "already used" in result.stderr
    assert (cluster.root / "copy/credentials/key.pem").read_text() == key

    (cluster.root / "copy/site.token").write_text(cluster.run_command("sites", "invite", "north")["token"])
    assert cluster.enrol_site("copy").returncode == 0
    assert cluster.processes["north"].wait(TIMEOUT_SECONDS) == 77
    assert "the cluster refuses this site" in cluster.read_output("north")
    cluster.start_agent("copy")
    cluster.complete_run()


def create_proxy_config(cluster, login, bytes_per_second=float("inf")):
    """The site gets host names that only the proxy can resolve, so it cannot bypass the proxy."""
    routes = {f"{name}.invalid:443": address for name, address in cluster.addresses.items()}
    proxy = SiteProxy(routes, login, bytes_per_second)
    return proxy, f'proxy = "http://{login}@{proxy.address}"\nreplica_addresses = {json.dumps(list(routes))}\n'


def test_site_enrols_and_trains_through_a_proxy(cluster):
    proxy, config = create_proxy_config(cluster, "plant:correct")
    with proxy:
        cluster.prepare_site("north", config.replace("correct", "mistyped"))
        message = cluster.enrol_site("north").stderr
        assert "the proxy requires a valid login" in message and "mistyped" not in message
        cluster.add_site("north", config)
        cluster.wait_for_policy("north", cluster.complete_run()["released_version"])


def test_stalled_tunnels_are_replaced_during_a_run(cluster):
    proxy, config = create_proxy_config(cluster, "plant:correct")
    with proxy:
        cluster.add_site("north", config)
        cluster.start_run(10_000)
        cluster.wait_for_rounds(2)
        proxy.stall_tunnels()
        cluster.wait_for_rounds(3)
    silences = [int(seconds) for seconds in re.findall(r"no reply for (\d+)", cluster.read_output("north"))]
    assert max(silences, default=0) <= 30


def test_upload_over_a_1_mbit_link_is_sent_once(cluster):
    cluster.settings["critic_widths"] = [760, 760]
    proxy, config = create_proxy_config(cluster, "plant:correct", bytes_per_second=125_000)
    with proxy:
        cluster.add_site("north", config)
        cluster.complete_run(1)
    [upload] = cluster.run_command("uploads", "--site", "north")
    assert 1_000_000 < upload["receipt"]["size_bytes"] < proxy.uploaded_byte_count
    assert proxy.uploaded_byte_count < 1.5 * upload["receipt"]["size_bytes"]


def test_slow_upload_is_abandoned_when_it_cannot_be_merged(cluster):
    # The upload must exceed the socket buffers.
    cluster.settings |= {"critic_widths": [2048, 2048, 2048, 2048], "critic_step_count": 1}
    proxy, config = create_proxy_config(cluster, "plant:correct", bytes_per_second=125_000)
    with proxy:
        cluster.add_site("north", config)
        cluster.start_run(2)
        wait_until(lambda: proxy.uploaded_byte_count > 200_000, "the transfer")
        cluster.run_command("runs", "cancel")
        wait_until(lambda: "abandoned the upload" in cluster.read_output("north"), "the end of the transfer")
    assert cluster.run_command("uploads", "--site", "north") == []


def test_state_trained_on_other_rewards_is_not_resumed(cluster):
    cluster.add_site("north")
    cluster.start_run(10_000)
    cluster.wait_for_rounds(3)
    cluster.stop_process("north")
    write_log(cluster.root / "north/logs/log.csv", [row | {"reward": -row["reward"]} for row in create_rows("north")])
    cluster.start_agent("north")
    cluster.wait_for_rounds(3)
    assert "cannot resume the learner's state" in cluster.read_output("north")


def test_certificates_are_renewed_without_a_restart(deployment):
    lifetime_seconds = 30
    deployment.start_cluster("--certificate-lifetime", f"{lifetime_seconds}s")
    deployment.add_site("north")
    last_expiry = time.time() + lifetime_seconds + 1
    # Each command renews the operator's certificate when that is due.
    wait_until(lambda: deployment.run_command("sites", "list") and time.time() > last_expiry, "the original expiry")
    assert deployment.get_site("north")["certificate"]["expires_at_ms"] > 1000 * last_expiry

    # Open connections outlive a certificate, so restart each replica to force new handshakes with all other parties.
    for name in "abc":
        deployment.stop_process(name)
        deployment.start_node(name)
        deployment.wait_for_nodes(3)
    deployment.complete_run()
    assert deployment.read_output("north").count("starting") == 1


def test_new_rows_are_used_and_a_bad_log_stops_only_its_site(fleet):
    (fleet.root / "west/logs/log.csv").write_text("")
    fleet.complete_run()
    assert fleet.wait_for_health("north", "transition_count") == 599
    assert "check-log" in fleet.wait_for_health("west", "problem")
    # The merge may also flag a site here, since its critics are barely trained.
    problems = fleet.run_command("status")["site_problems"]
    assert [entry["site"] for entry in problems if "check-log" in entry["problem"]] == ["west"]

    write_log(fleet.root / "north/logs/today.csv", create_rows("today", row_count=288, first_row=600))
    write_log(fleet.root / "west/logs/log.csv", create_rows("west"))
    fleet.start_run(10_000)
    fleet.wait_for_health("north", "transition_count", lambda count: count == 599 + 288)
    wait_until(lambda: fleet.get_site("west")["statistics"]["merged_count"], "an upload of the repaired site")
    fleet.wait_for_health("west", "problem", lambda problem: problem is None)


def test_killed_agent_resumes_and_wiped_agent_rejoins(cluster):
    cluster.add_site("north")
    released_version = cluster.complete_run()["released_version"]
    cluster.start_run(10_000)
    for is_wiped in [False, False, True]:
        cluster.wait_for_rounds(3)
        cluster.kill_process("north")
        if is_wiped:
            upload_count = len(cluster.run_command("uploads", "--site", "north", "--limit", 1000))
            receipt_count = cluster.run_command("audit", "--config", "site.toml", machine="north")["upload_count"]
            # The kill can precede the receipt of the last upload.
            assert upload_count >= 12 and receipt_count >= upload_count - 1
            shutil.rmtree(cluster.root / "north/data")
        cluster.start_agent("north")
    cluster.wait_for_rounds(3)
    cluster.run_command("runs", "cancel")
    assert cluster.read_output("north").count("resumed the learner's state") == 2
    wait_until(lambda: cluster.run_command("policy", "show", machine="north")["latest"], "the release")
    cluster.run_command("policy", "resume", machine="north")
    cluster.wait_for_policy("north", released_version)
    cluster.run_command("audit", "--config", "site.toml", machine="north")


def test_suspended_site_leaves_the_roster_but_gets_releases(fleet):
    fleet.run_command("sites", "suspend", "west")
    version = fleet.complete_run()["released_version"]
    assert fleet.run_command("versions", "show", version)["manifest"]["roster_size"] == len(SITES) - 1
    assert fleet.run_command("uploads", "--site", "west") == []
    fleet.wait_for_policy("west", version)

    fleet.run_command("sites", "resume", "west")
    fleet.start_run(10_000)
    wait_until(lambda: fleet.get_site("west")["statistics"]["merged_count"], "an upload of the resumed site")


def test_site_whose_first_import_blocks_stops_setting_the_pace(cluster):
    cluster.add_site("north")
    cluster.wait_for_health("north", "agent_version")
    # The import blocks on a named pipe, as on a network share that does not respond.
    (cluster.root / "north/logs").rename(cluster.root / "north/earlier-logs")
    os.mkfifo(cluster.root / "north/logs")
    cluster.start_run(3)
    wait_until(lambda: cluster.get_site("north")["progress"], "the first cycle")
    wait_until(lambda: not cluster.get_site("north")["progress"], "the end of its reports")
    assert cluster.run_command("status")["live_site_count"] == 1


def test_savings_omits_a_revoked_site(deployment):
    deployment.start_cluster(names="a")
    for name, percent in {"north": 2.0, "south": 4.0, "west": 50.0}.items():
        deployment.prepare_site(name)
        assert deployment.enrol_site(name).returncode == 0
        interval = {"mean": percent, "lower": percent - 1, "upper": percent + 1}
        savings = {"percent": interval, "standard_error_percent": 0.4, "baseline_block_count": 60, "trial_days": 60}
        body, credentials = {"health": {"measured_savings": savings}}, deployment.root / name / "credentials"
        assert send_request(deployment.addresses["a"], credentials, "POST", "/v1/poll", body).status == 200
        deployment.wait_for_health(name, "measured_savings")
    deployment.run_command("sites", "suspend", "south")
    deployment.run_command("sites", "revoke", "west")
    result = deployment.run_command("savings")
    assert [site["id"] for site in result["sites"]] == ["north", "south"]
    assert result["measured_savings"]["percent"]["mean"] == 3.0
