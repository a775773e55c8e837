"""An operator's change takes effect at most once, on the state that its sender saw, while its sender is authorized."""

import contextlib
import http.client
import json
import signal
from concurrent.futures import ThreadPoolExecutor

import pytest

from tools.harness.cluster import find_free_address, wait_until
from tools.harness.https import create_tls_context, send_request
from tools.harness.interceptor import Interceptor


def create_interceptor(cluster, loss):
    return Interceptor(cluster.root / "a/credentials", cluster.root / "cluster/operator", loss)


def read_settings(cluster):
    status = json.loads(cluster.call_node("a", "/v1/status", "cluster/operator")[1])
    sites = [(site["status"], site["token"]) for site in cluster.run_command("sites", "list")]
    state = [status["state"][key] for key in ("hold_reason", "last_release", "last_run")]
    return state, status["schedule"], status["nodes"], sites, cluster.run_command("changes")


def check_late_request(cluster, loss, command, *later_commands):
    with create_interceptor(cluster, loss) as interceptor:
        result = cluster.run_process(*command.split(), "--proxy", interceptor.url)
        assert (result.returncode == 0) == (loss != "all_requests"), result.stderr
        for later_command in later_commands:
            cluster.run_command(*later_command.split())
        expected_settings = read_settings(cluster)
        reply = interceptor.deliver_request(interceptor.changes[0])
    assert read_settings(cluster) == expected_settings, command
    is_refused = loss == "all_requests" or command.startswith("nodes")
    assert reply.status in ((409,) if is_refused else (200, 204)), (command, reply)


@pytest.mark.parametrize("loss", ["request", "reply", "all_requests"])
def test_late_request_undoes_no_later_change(cluster, loss):
    cluster.add_site("north")
    version = cluster.complete_run()["released_version"]
    cluster.stop_process("north")
    start_run = "runs start --rounds 10000"
    for commands in [
        ("releases resume", "releases withdraw"),
        ("releases rollback", "releases resume"),
        ("releases hold", "releases resume"),
        ("releases withdraw", "releases resume"),
        (f"releases create {version}", "releases hold"),
        ("schedule clear", "schedule set 03:00 --time-zone UTC"),
        ("schedule set 04:00 --time-zone UTC", "schedule clear"),
        ("sites resume north", "sites suspend north"),
        (start_run, *([start_run] if loss == "all_requests" else []), "runs cancel"),
        ("sites invite north", "sites revoke north"),
        ("sites revoke north", "sites invite north"),
    ]:
        check_late_request(cluster, loss, *commands)


def test_late_request_undoes_no_later_membership_change(cluster):
    address = find_free_address()
    cluster.run_command("cluster", "create-node", f"w={address}", "--task", "task", "--worker")
    cluster.copy_node_directory("w")
    cluster.start_node("w")
    add_worker = f"nodes add w={address} --worker"
    check_late_request(cluster, "request", add_worker, "nodes remove w")
    cluster.run_command(*add_worker.split())
    check_late_request(cluster, "all_requests", "nodes remove w", add_worker)


@pytest.mark.parametrize("later_change", ["addition", "revocation"])
def test_stalled_removal_is_abandoned_after_a_later_change(cluster, later_change):
    def send_to_leader(credentials, method, path, body=None):
        return send_request(cluster.addresses[leader], cluster.root / credentials, method, path, body)

    cluster.run_command("cluster", "issue", "former", "--credentials", "former")
    leader = cluster.wait_for_leader()
    paused, removed = sorted(set("abc") - {leader})
    host, port = cluster.addresses[removed].split(":")
    addition = {"api_address": f"{host}:{port}", "raft_address": f"{host}:{int(port) + 1}"}
    later_request = {
        "addition": ("PUT", f"/v1/nodes/{removed}", addition),
        "revocation": ("POST", "/v1/revoked-identities", {"role": "operator", "name": "former"}),
    }[later_change]
    # The removal waits until the paused replica has confirmed its copies.
    cluster.processes[paused].send_signal(signal.SIGSTOP)
    with ThreadPoolExecutor() as executor:
        removal = executor.submit(send_to_leader, "former", "DELETE", f"/v1/nodes/{removed}")
        wait_until(lambda: b"remove_node" in send_to_leader("cluster/operator", "GET", "/v1/changes").body, "a record")
        wait_until(lambda: send_to_leader("cluster/operator", *later_request).status == 204, "the later change")
        cluster.processes[paused].send_signal(signal.SIGCONT)
        assert removal.result().status != 204
    cluster.wait_for_nodes(3)


def test_addition_of_a_member_outdates_a_removal_on_its_way_to_the_leader(cluster):
    """The leader refuses a forwarded change only if a membership entry is newer than the change's origin."""
    status = json.loads(cluster.call_node("a", "/v1/status", "cluster/operator")[1])
    cluster.run_command("nodes", "add", f"c={cluster.addresses['c']}")
    health = json.loads(cluster.call_node("a", "/v1/health")[1])
    assert health["membership_position"][2] > status["applied_index"]


def test_late_detachment_ends_no_later_attachment(cluster):
    (cluster.root / "archive").mkdir()
    url = (cluster.root / "archive").as_uri()
    cluster.run_command("archive", "attach", url)
    with create_interceptor(cluster, "all_requests") as interceptor:
        assert cluster.run_process("archive", "detach", "--proxy", interceptor.url).returncode != 0
        cluster.run_command("archive", "detach")
        cluster.run_command("archive", "attach", url)
        interceptor.deliver_request(interceptor.changes[0], cluster.addresses["a"])
    assert cluster.run_command("status")["archive"] == {"url": url, "is_current": True}


@pytest.mark.parametrize("loss", ["request", "reply"])
def test_token_of_a_repeated_invitation_works(cluster, loss):
    cluster.prepare_site("north")
    with create_interceptor(cluster, loss) as interceptor:
        token = cluster.run_command("sites", "invite", "north", "--proxy", interceptor.url)["token"]
        assert interceptor.deliver_request(interceptor.changes[0]).status == 200
    assert "replaced" in cluster.enrol_site("north").stderr
    (cluster.root / "north/site.token").write_text(token)
    result = cluster.enrol_site("north")
    assert result.returncode == 0, result.stderr
    assert [change["kind"] for change in cluster.run_command("changes")] == 2 * ["invite_site"]


def test_operator_who_is_revoked_before_the_end_of_the_body_is_refused(cluster):
    cluster.run_command("cluster", "issue", "former", "--credentials", "former")
    calls = [
        ("POST", "/v1/sites/north/token", {"lifetime_seconds": 60}),
        ("PUT", "/v1/release-hold", {"held": True}),
        ("POST", "/v1/revoked-identities", {"role": "operator", "name": "operator"}),
        ("PUT", "/v1/archive", cluster.root.as_uri()),
    ]
    with contextlib.ExitStack() as stack:
        connections = []
        for method, path, body in calls:
            context = create_tls_context(cluster.root / "former")
            connection = http.client.HTTPSConnection(cluster.addresses["a"], context=context, timeout=60)
            connections.append(stack.enter_context(contextlib.closing(connection)))
            headers = {"Content-Type": "application/json", "Content-Length": len(json.dumps(body))}
            connection.request(method, path, headers=headers | {"Expect": "100-continue"})
            # The node sends this when it has accepted the headers.
            assert connection.sock.recv(1024).startswith(b"HTTP/1.1 100 ")
        cluster.run_command("keys", "revoke", "operator", "former")
        expected_settings = read_settings(cluster)
        for connection, (_, path, body) in zip(connections, calls, strict=True):
            connection.send(json.dumps(body).encode())
            assert connection.getresponse().status == 403, path
    assert read_settings(cluster) == expected_settings


def test_revision_identifies_a_request_together_with_its_body(cluster):
    def send_hold(is_held, revision):
        arguments = cluster.root / "cluster/operator", "PUT", "/v1/release-hold", {"held": is_held}
        return send_request(cluster.addresses["a"], *arguments, headers={"Pessimist-Revision": revision})

    revision = json.loads(cluster.call_node("a", "/v1/status", "cluster/operator")[1])["revision"]
    assert [send_hold(is_held, revision).status for is_held in (True, False, True)] == [204, 409, 204]
    reply = send_hold(False, "latest")
    assert (reply.status, b"Pessimist-Revision" in reply.body) == (400, True)
