"""The webhook, against a server of the test's own."""

import http.server
import json
import ssl
import subprocess
import threading

import pytest

from tools.harness.cluster import wait_until

SECRET = "T0123-very-secret"


class Receiver(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}/hooks/{SECRET}?key={SECRET}"
        # None closes the connection without an answer.
        self.status: int | None = 204
        self.notifications = {}
        self.tls_context: ssl.SSLContext | None = None

    def get_request(self):
        connection, address = super().get_request()
        return self.tls_context.wrap_socket(connection, server_side=True) if self.tls_context else connection, address

    def wait_for_event(self, event):
        def find_notification():
            return next((entry for entry in list(self.notifications.values()) if entry["event"] == event), None)

        return wait_until(find_notification, event)


class Handler(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        notification, status = json.loads(self.rfile.read(int(self.headers["Content-Length"]))), self.server.status
        if status == 204 and self.server.url.endswith(self.path):
            self.server.notifications[notification["number"]] = notification
        if status:
            self.send_response(status)
            self.end_headers()

    def log_message(self, *_):
        pass


@pytest.fixture
def receiver():
    with Receiver() as server:
        threading.Thread(target=server.serve_forever).start()
        yield server
        server.shutdown()


def wait_for_failure(cluster, text):
    wait_until(lambda: text in (cluster.run_command("webhook", "show")["webhook"]["failure"] or ""), text)


def test_notifications_outlast_the_receivers_outage_and_the_leader_and_keep_the_url_secret(deployment, receiver):
    deployment.environment["RUST_LOG"] = "info,pessimist=debug"
    deployment.start_cluster()
    deployment.add_site("north")
    result = deployment.run_process("webhook", "set", f"ftp://127.0.0.1/{SECRET}")
    assert "must begin with https://" in result.stderr and SECRET not in result.stderr
    deployment.run_command("webhook", "set", receiver.url)
    receiver.wait_for_event("webhook_set")
    deployment.complete_run(2)
    deployment.complete_run(1)

    receiver.status = 500
    deployment.run_command("releases", "rollback")
    wait_for_failure(deployment, "answered 500")
    receiver.status = None
    deployment.stop_process("north")
    assert deployment.run_process("runs", "start", "--finish-within", "1s", "--wait").returncode == 1
    wait_for_failure(deployment, "error sending request")
    texts = [
        deployment.run_process(command, *options).stdout
        for command in ("status", "changes")
        for options in ([], ["--json"])
    ]
    assert "The webhook lacks the notifications" in texts[0]
    texts.append(deployment.call_node("a", "/v1/ledger", "cluster/operator")[1])

    deployment.kill_process(deployment.wait_for_leader())
    receiver.status = 204
    failure = receiver.wait_for_event("run_failed")
    assert failure["task"] == "tank" and "run 3 released nothing" in failure["text"]
    assert [entry["event"] for entry in receiver.notifications.values()] == ["webhook_set", "rollback", "run_failed"]
    assert "operator rolled back to release 1" in receiver.notifications[2]["text"]
    texts += [deployment.read_output(name) for name in "abc"]
    texts.append((deployment.root / "north/data/decisions.bin").read_text(errors="replace"))
    assert not any(SECRET in text for text in texts)
    assert deployment.run_command("webhook", "clear") == {"webhook": None}


def test_stale_archive_and_its_return_are_reported(deployment, receiver):
    directory = deployment.root / "archive"
    directory.mkdir()
    deployment.start_cluster()
    deployment.run_command("archive", "attach", directory.as_uri())
    deployment.run_command("webhook", "set", receiver.url)
    receiver.wait_for_event("webhook_set")
    hidden_directory = directory.rename(deployment.root / "hidden")
    deployment.run_command("releases", "hold")
    receiver.wait_for_event("archive_stale")
    hidden_directory.rename(directory)
    receiver.wait_for_event("archive_current")


def test_https_receiver_needs_a_certificate_that_the_node_trusts(deployment, receiver):
    for arguments in (
        "-subj /CN=authority -keyout ca.key -out ca.pem",
        "-subj /CN=receiver -keyout receiver.key -out receiver.pem -CA ca.pem -CAkey ca.key "
        "-addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:FALSE",
    ):
        command = f"openssl req -x509 -nodes -newkey ec -pkeyopt ec_paramgen_curve:P-256 {arguments}"
        subprocess.run(command.split(), cwd=deployment.root, check=True, capture_output=True)
    receiver.tls_context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    receiver.tls_context.load_cert_chain(deployment.root / "receiver.pem", deployment.root / "receiver.key")
    # The cluster's own connections lack this curve.
    receiver.tls_context.set_ecdh_curve("secp384r1")
    deployment.start_cluster(names="a")
    deployment.run_command("webhook", "set", receiver.url.replace("http:", "https:"))
    wait_for_failure(deployment, "UnknownIssuer")
    deployment.environment["SSL_CERT_FILE"] = str(deployment.root / "ca.pem")
    deployment.restart_node("a")
    receiver.wait_for_event("webhook_set")
