"""A server that decrypts the requests between a client and a replica."""

import http.client
import http.server
import socketserver
import ssl
import threading

from tools.harness.cluster import wait_until
from tools.harness.https import create_tls_context, send_request


class Server(socketserver.ThreadingTCPServer):
    daemon_threads = True

    def __init__(self, handler):
        super().__init__(("127.0.0.1", 0), handler)
        self.address = f"127.0.0.1:{self.server_address[1]}"

    def __enter__(self):
        threading.Thread(target=self.serve_forever, daemon=True).start()
        return self

    def __exit__(self, *_):
        self.shutdown()
        self.server_close()

    def handle_error(self, request, client_address):
        """Tests kill clients and replicas, so broken connections are expected."""


class Relay(Server):
    """Poses as replica a with that replica's own key, records each decrypted request, and may alter replies."""

    def __init__(self, deployment, client_credentials_directory):
        super().__init__(RelayHandler)
        context = create_tls_context(deployment.root / "a/credentials", ssl.Purpose.CLIENT_AUTH)
        self.socket = context.wrap_socket(self.socket, server_side=True, do_handshake_on_connect=False)
        self.upstream = (deployment.addresses["a"], client_credentials_directory)
        self.requests = []
        self.alter_reply = lambda path, body: body
        self.refused_methods = set()

    def wait_for_request(self, prefix, *body_parts):
        """Returns the body of the first request that starts with `prefix` and contains all `body_parts`."""

        def list_bodies():
            bodies = [body for head, body in self.requests if head.startswith(prefix)]
            return [body for body in bodies if all(part in body for part in body_parts)]

        return wait_until(list_bodies, f"a request {prefix}")[0]


class RelayHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"

    def relay_request(self):
        assert "Transfer-Encoding" not in self.headers
        body = self.rfile.read(int(self.headers["Content-Length"] or 0))
        self.server.requests.append((f"{self.requestline}\n{self.headers}", body))
        if self.command in self.server.refused_methods:
            return self.send_error(503)
        if "base_round=" in self.path:
            # Like a node without the patch's base, so that the agent also sends the whole file, which tests can read.
            return self.send_reply(404, b'{"code": "not_found", "message": "the relay has no base"}')
        upstream_reply = send_request(*self.server.upstream, self.command, self.path, body)
        self.send_reply(upstream_reply.status, self.server.alter_reply(self.path, upstream_reply.body))

    def send_reply(self, status, reply):
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_POST = do_PUT = relay_request
