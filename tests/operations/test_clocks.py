"""One replica's wrong clock is named, and changes nothing."""

import time

import pytest
from deployment import DROP_CAPABILITIES, SITES
from test_recovery import REPLICAS, create_backup, destroy_replicas, get_restore, restore_cluster

from tools.harness.cluster import wait_until
from tools.harness.faketime import FAKETIME_LIBRARY, build_faketime_preload
from tools.harness.https import send_request

pytestmark = pytest.mark.skipif(not FAKETIME_LIBRARY, reason="needs libfaketime")


def set_clock_offset(deployment, name, offset):
    """Takes effect in the node's next process, and from then on also in the running one."""
    path = deployment.root / f"{name}.clock"
    path.with_suffix(".new").write_text(offset)
    path.with_suffix(".new").replace(path)
    deployment.environments[name] = {
        "LD_PRELOAD": build_faketime_preload(deployment.root),
        "FAKETIME_TIMESTAMP_FILE": str(path),
        "FAKETIME_CACHE_DURATION": "1",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }


def wait_for_status_text(deployment, text):
    wait_until(lambda: text in deployment.run_process("status").stdout, text)


def test_steps_of_the_leaders_clock_neither_end_the_run_nor_refuse_a_round(deployment):
    for name in "abc":
        set_clock_offset(deployment, name, "+0")
    deployment.start_cluster()
    for name in SITES:
        deployment.add_site(name)
    deployment.start_run(10_000, "--finish-within", "30m")
    leader = deployment.wait_for_leader()
    certificate = (deployment.root / leader / "credentials/certificate.pem").read_text()
    for offset, expected in [("+1h", "1h ahead of"), ("+366d", "8784h ahead of"), ("-366d", "8784h behind")]:
        set_clock_offset(deployment, leader, offset)
        wait_for_status_text(deployment, f"the clock of {leader} is {expected} the other replicas")
        deployment.wait_for_rounds(2)
        status = deployment.run_command("status")
        assert (status["run"]["status"], status["run"]["refused_count"]) == ("running", 0)
        assert abs(status["round"]["opened_at_ms"] / 1000 - time.time()) < 600
    assert (deployment.root / leader / "credentials/certificate.pem").read_text() == certificate


@pytest.mark.parametrize("offset", ["+200d", "+366d", "-366d"])
def test_start_with_a_wrong_clock_leaves_the_certificate_usable(cluster, offset):
    certificate = (cluster.root / "a/credentials/certificate.pem").read_text()
    set_clock_offset(cluster, "a", offset)
    cluster.restart_node("a")
    wait_for_status_text(cluster, "clock")
    assert [line[0] for line in cluster.run_process("status").stdout.splitlines() if "clock" in line] == ["a"]
    set_clock_offset(cluster, "a", "+0")
    cluster.wait_for_nodes(3)
    assert (cluster.root / "a/credentials/certificate.pem").read_text() == certificate


@pytest.mark.parametrize("offset", ["+3650d", "-366d"])
def test_replica_that_starts_with_a_clock_outside_the_certificates_takes_part(cluster, offset):
    set_clock_offset(cluster, "a", offset)
    for name in "abc":
        cluster.lose_power(name)
    for name in "abc":
        cluster.start_node(name)
    wait_until(lambda: cluster.run_process("releases", "hold").returncode == 0, "a commit after the power loss")
    cluster.wait_for_nodes(3)

    cluster.stop_process("c")
    cluster.restart_node("a")
    wait_until(lambda: cluster.run_process("releases", "resume").returncode == 0, "a commit of a and b")


def test_certificate_that_cannot_be_stored_is_reported_and_not_counted_as_renewed(deployment):
    def get_expiry():
        return deployment.get_site("north")["certificate"]["expires_at_ms"]

    deployment.create_cluster(names="a")
    deployment.start_node("a", "--bootstrap")
    deployment.wait_for_nodes(1)
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    expiry, directory = get_expiry(), deployment.root / "north/credentials"
    directory.chmod(0o500)
    (deployment.root / "north/data/credential-updates").mkdir(0o500)
    deployment.command_prefix = DROP_CAPABILITIES
    # The renewal is due, and the certificate stays valid for months.
    set_clock_offset(deployment, "north", "+200d")
    deployment.start_agent("north")
    assert "cannot renew the certificate" in deployment.wait_for_health("north", "problem")
    assert get_expiry() == expiry
    directory.chmod(0o700)
    deployment.wait_for_health("north", "problem", lambda problem: problem is None)
    assert get_expiry() > expiry


def test_site_whose_clock_is_ahead_does_not_renew_a_new_certificate(deployment):
    def count_renewals():
        return deployment.read_output("north").count("renewed the certificate")

    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    set_clock_offset(deployment, "north", "+200d")
    deployment.start_agent("north")
    wait_until(count_renewals, "the first renewal")
    # The agent checks its certificate every 10 s.
    deadline = time.monotonic() + 15
    while time.monotonic() < deadline:
        if count_renewals() > 1:
            pytest.fail("the site renewed a certificate that is under 15 s old")
        time.sleep(0.1)


@pytest.mark.parametrize("offset", ["+3650d", "-365d"])
def test_two_restarted_replicas_commit_although_one_clock_is_outside_the_certificates(cluster, offset):
    for name in "abc":
        cluster.stop_process(name)
    set_clock_offset(cluster, "a", offset)
    for name in "ab":
        cluster.start_node(name)
    deadline = time.monotonic() + 15
    while (result := cluster.run_process("releases", "hold")).returncode != 0:
        if time.monotonic() > deadline:
            pytest.fail(f"a and b commit nothing: {result.stderr}")
    assert "until a majority agrees" in cluster.wait_for_problem("a", "wrong_clock")


def test_two_restarted_replicas_start_a_run_that_is_due_on_both_clocks(cluster):
    start_time = time.strftime("%H:%M", time.gmtime(time.time() + 600))
    cluster.run_command("schedule", "set", start_time, "--time-zone", "UTC")
    for name in "abc":
        cluster.stop_process(name)
    for name, offset in {"a": "+660", "b": "+680"}.items():
        set_clock_offset(cluster, name, offset)
        cluster.start_node(name)
    wait_until(lambda: cluster.run_process("releases", "hold").returncode == 0, "a commit")
    deadline = time.monotonic() + 10
    while cluster.run_command("status")["run"] is None:
        if time.monotonic() > deadline:
            pytest.fail("the scheduled run has not started")


@pytest.mark.parametrize("is_held", [False, True])
def test_late_site_follows_a_restored_cluster_whose_clock_is_behind_the_lost_one(cluster, is_held):
    def read_policy():
        return cluster.run_command("policy", "show", machine="north")

    cluster.add_site("north")
    cluster.complete_run()
    create_backup(cluster)
    for name in REPLICAS:
        cluster.stop_process(name)
        set_clock_offset(cluster, name, "+2h")
        cluster.start_node(name)
    cluster.wait_for_nodes(3)
    for version in (2, 3, 1):
        cluster.run_command("releases", "create", version)
    cluster.wait_for_policy("north", 1)
    if is_held:
        cluster.run_command("policy", "hold", machine="north")
        cluster.run_command("releases", "create", 3)
        wait_until(lambda: read_policy()["latest"]["version"] == 3, "the last lost release")
    cluster.stop_process("north")
    destroy_replicas(cluster, REPLICAS)
    cluster.environments.clear()
    restore_cluster(cluster)
    for arguments in (["recover", "--force"], ["releases", "withdraw"], ["releases", "create", 2]):
        cluster.run_command(*arguments)
    cluster.start_agent("north")
    wait_until(lambda: read_policy()["latest"]["version"] == 2, "the restored cluster's release")
    assert read_policy()["has_policy"] != is_held


def test_replica_without_the_clusters_time_dates_no_schedule_and_no_deadline(cluster):
    def send_requests():
        parameters = {"round_count": 1}
        requests = [
            ("PUT", "/v1/schedule", {"start_time": "22:00", "time_zone": "UTC", "parameters": parameters}),
            ("POST", "/v1/runs", {"request_id": "run", "finish_within_ms": 3_600_000, "parameters": parameters}),
        ]
        return [send_request(cluster.addresses["a"], cluster.root / "cluster/operator", *item) for item in requests]

    def is_refused(reply):
        assert reply.status == 503, reply.body
        return b"confirmed this node's clock" in reply.body

    for name in "abc":
        cluster.stop_process(name)
    set_clock_offset(cluster, "a", "+25h")
    for name in "ab":
        cluster.start_node(name)
    wait_until(lambda: cluster.run_process("releases", "hold").returncode == 0, "a commit")
    wait_until(lambda: all(map(is_refused, send_requests())), "both refusals")

    cluster.start_node("c")
    wait_until(lambda: all(reply.status == 200 for reply in send_requests()), "both requests")
    assert cluster.run_command("runs", "list")[0]["finish_by_ms"] / 1000 < time.time() + 3610


@pytest.mark.parametrize("command", ["withdraw", "rollback", "create 1"])
def test_restore_keeps_the_successor_of_a_release_that_is_dated_in_the_future(cluster, command):
    def restart_replicas(offset):
        for name in REPLICAS:
            cluster.stop_process(name)
        for name in REPLICAS:
            set_clock_offset(cluster, name, offset)
            cluster.start_node(name)
        cluster.wait_for_nodes(3)

    cluster.add_site("north")
    cluster.complete_run()
    restart_replicas("+2h")
    cluster.run_command("releases", "create", 2)
    restart_replicas("+0")
    create_backup(cluster)
    cluster.run_command("releases", *command.split())
    cluster.wait_for_health("north", "release", lambda release: release == 3)
    destroy_replicas(cluster, REPLICAS)
    restore_cluster(cluster)
    wait_until(lambda: get_restore(cluster) is None, "the end of the restore")
    assert cluster.run_command("releases", "list")[0]["release"] == 3
