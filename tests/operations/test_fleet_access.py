"""Viewers, invitations of several sites, health probes, and read-only credentials."""

import contextlib
import http.client
import socket
import subprocess
import time
import urllib.request

from deployment import DROP_CAPABILITIES, SITE_CONFIG

from tools.harness.cluster import find_free_address, wait_until
from tools.harness.https import TIMEOUT_SECONDS


def call_probe(address, path):
    """Returns the status and the body, or None if nothing listens."""
    with (
        contextlib.suppress(ConnectionError),
        contextlib.closing(http.client.HTTPConnection(address, timeout=TIMEOUT_SECONDS)) as connection,
    ):
        connection.request("GET", path)
        reply = connection.getresponse()
        return reply.status, reply.read().decode().strip()


def add_probe(config_path):
    address = find_free_address()
    config_path.write_text(f'probe_listen_address = "{address}"\n{config_path.read_text()}')
    return address


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_viewer_reads_the_status_and_the_dashboard_and_changes_nothing(deployment):
    deployment.start_cluster(names="a")
    deployment.prepare_site("north")
    deployment.run_command("cluster", "issue", "board", "--role", "viewer", "--credentials", "viewer")
    options = ("--credentials", "viewer")
    for command in ("status", "sites list", "runs list", "releases list", "nodes list", "changes", "tasks show"):
        deployment.run_command(*command.split(), *options)
    changes = deployment.run_command("changes")
    for command in ("runs start", "releases hold", "sites invite south", "sites revoke north", "schedule clear"):
        result = deployment.run_process(*command.split(), *options)
        assert result.returncode == 1 and "needs the role operator" in result.stderr, command
    assert deployment.run_command("changes") == changes

    command = [deployment.binary, "dashboard", "--port", "0", *options]
    dashboard = deployment.processes["dashboard"] = subprocess.Popen(
        command, cwd=deployment.root, stdout=subprocess.PIPE
    )
    with dashboard.stdout, urllib.request.urlopen(dashboard.stdout.readline().decode().strip()) as page:
        assert "north" in page.read().decode()

    deployment.run_command("keys", "revoke", "viewer", "board")
    assert "is revoked" in deployment.run_process("sites", "list", *options).stderr


def test_invitation_takes_a_list_as_a_spreadsheet_saves_it(deployment):
    deployment.start_cluster(names="a")
    path = deployment.root / "sites.csv"
    path.write_text("south\nwest,east\n")
    result = deployment.run_process("sites", "invite", "north", "--from-file", path)
    assert result.returncode == 1 and "line 2 of" in result.stderr
    assert deployment.run_command("sites", "list") == []

    path.write_bytes('\ufeff"Töölö 2"\r\n\r\n north \r\nsouth'.encode())
    invitations = deployment.run_command("sites", "invite", "north", "--from-file", path, "--output", "tokens")
    assert [invitation["site"] for invitation in invitations] == ["north", "Töölö 2", "south"]
    for invitation in invitations:
        token_path, directory = deployment.root / invitation["path"], deployment.root / invitation["site"]
        assert "token" not in invitation and token_path.stat().st_mode & 0o777 == 0o600
        directory.mkdir()
        (directory / "site.toml").write_text(SITE_CONFIG)
        token_path.rename(directory / "site.token")
        deployment.enrol_site(invitation["site"]).check_returncode()
    lines = deployment.run_process("sites", "invite", "east", "west").stdout.splitlines()
    assert [line.split("\t")[0] for line in lines] == ["east", "west"]


def test_probes_need_no_certificate_and_follow_the_quorum(deployment):
    deployment.create_cluster(names="ab")
    node_probe = add_probe(deployment.root / "a/coordinator.toml")
    deployment.start_node("a", "--bootstrap")
    assert wait_until(lambda: call_probe(node_probe, "/livez"), "the node's probe") == (200, "ok")
    assert call_probe(node_probe, "/readyz")[0] == 503
    deployment.start_node("b", "--bootstrap")
    wait_until(lambda: call_probe(node_probe, "/readyz") == (200, "ok"), "a ready node")
    assert call_probe(node_probe, "/v1/status")[0] == 404
    with contextlib.ExitStack() as idle_connections:
        host, port = node_probe.split(":")
        for _ in range(100):
            idle_connections.enter_context(socket.create_connection((host, port)))
        assert call_probe(node_probe, "/livez") == (200, "ok")

    deployment.wait_for_nodes(2)
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    agent_probe = add_probe(deployment.root / "north/site.toml")
    deployment.kill_process("b")
    wait_until(lambda: call_probe(node_probe, "/readyz")[0] == 503, "the loss of the quorum")
    deployment.start_agent("north")
    assert wait_until(lambda: call_probe(agent_probe, "/readyz"), "the agent's probe") == (503, "no_contact")
    assert call_probe(agent_probe, "/livez") == (200, "ok")
    deployment.start_node("b")
    wait_until(lambda: call_probe(agent_probe, "/readyz") == (200, "ok"), "a ready agent")


def test_node_and_agent_run_with_read_only_credentials(deployment):
    deployment.command_prefix = DROP_CAPABILITIES
    deployment.create_cluster(names="a")
    directories = [deployment.root / name / "credentials" for name in ("a", "north")]
    directories[0].chmod(0o500)
    deployment.start_node("a", "--bootstrap")
    deployment.wait_for_nodes(1)
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    directories[1].chmod(0o500)
    files = [read_files(directory) for directory in directories]
    deployment.start_agent("north")
    deployment.run_command("keys", "revoke", "node", "stolen")
    deployment.wait_for_policy("north", deployment.complete_run()["released_version"])
    for name in ("a", "north"):
        overlay = deployment.root / name / "data/credential-updates"
        path = wait_until(lambda overlay=overlay: next(overlay.glob("*/revoked.toml"), None), "the stored revocation")
        assert "node stolen" in path.read_text()
    assert [read_files(directory) for directory in directories] == files


def test_agent_with_read_only_credentials_outlives_their_certificate_until_they_are_replaced(deployment):
    def get_expiry():
        return deployment.get_site("north")["certificate"]["expires_at_ms"] / 1000

    deployment.create_cluster(names="a")
    path, directory = deployment.root / "a/coordinator.toml", deployment.root / "north/credentials"
    path.write_text(path.read_text().replace(f"= {365 * 86_400}", "= 45"))
    deployment.start_node("a", "--bootstrap")
    deployment.wait_for_nodes(1)
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    first_expiry, deployment.command_prefix = get_expiry(), DROP_CAPABILITIES
    directory.chmod(0o500)
    deployment.start_agent("north")
    wait_until(lambda: time.time() > first_expiry + 1, "the expiry of the first certificate")
    # The audit is a new process, so it has only the stored files.
    deployment.run_command("audit", "--config", "site.toml", machine="north")

    deployment.stop_process("north")
    directory.chmod(0o700)
    deployment.prepare_site("north")
    deployment.enrol_site("north").check_returncode()
    directory.chmod(0o500)
    deployment.run_command("audit", "--config", "site.toml", machine="north")
