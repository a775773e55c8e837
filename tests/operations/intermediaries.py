"""Servers on loopback that stand between a client and a replica."""

import base64
import contextlib
import http.client
import http.server
import socket
import socketserver
import ssl
import threading
import time

from deployment import wait_until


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


class Proxy(Server):
    """A CONNECT proxy with a login. It connects only to the addresses in `routes`, under the names given there."""

    def __init__(self, routes, login, bytes_per_second=float("inf")):
        super().__init__(ProxyHandler)
        self.routes, self.bytes_per_second = routes, bytes_per_second
        self.authorization = "Basic " + base64.b64encode(login.encode()).decode()
        self.link = threading.Lock()
        self.uploaded_byte_count = 0
        self.stalled_at = 0

    def stall_tunnels(self):
        """The open tunnels discard all further data. New ones work."""
        self.stalled_at = time.monotonic()


class ProxyHandler(http.server.BaseHTTPRequestHandler):
    def do_CONNECT(self):
        if self.headers["Proxy-Authorization"] != self.server.authorization:
            return self.send_error(407)
        if self.path not in self.server.routes:
            return self.send_error(403)
        host, port = self.server.routes[self.path].split(":")
        with socket.create_connection((host, int(port))) as upstream:
            self.opened_at = time.monotonic()
            self.send_response(200)
            self.end_headers()
            threading.Thread(target=self.copy_bytes, args=(upstream, self.connection), daemon=True).start()
            self.copy_bytes(self.connection, upstream)

    def copy_bytes(self, source, target):
        with contextlib.suppress(OSError):
            while chunk := source.recv(16384):
                if source is self.connection:
                    with self.server.link:
                        time.sleep(len(chunk) / self.server.bytes_per_second)
                        self.server.uploaded_byte_count += len(chunk)
                if self.opened_at > self.server.stalled_at:
                    target.sendall(chunk)
            target.shutdown(socket.SHUT_WR)


def create_tls_context(purpose, credentials_directory):
    context = ssl.create_default_context(purpose, cafile=credentials_directory / "ca.pem")
    context.load_cert_chain(credentials_directory / "certificate.pem", credentials_directory / "key.pem")
    return context


def send_request(address, credentials_directory, method, path, body, content_type=None):
    context = create_tls_context(ssl.Purpose.SERVER_AUTH, credentials_directory)
    with contextlib.closing(http.client.HTTPSConnection(address, context=context)) as connection:
        connection.request(method, path, body, {"Content-Type": content_type} if content_type else {})
        response = connection.getresponse()
        return response.status, response.read()


class Relay(Server):
    """Poses as replica a with that replica's own key, records each decrypted request, and may alter replies."""

    def __init__(self, deployment, client_credentials_directory):
        super().__init__(RelayHandler)
        context = create_tls_context(ssl.Purpose.CLIENT_AUTH, deployment.root / "a/credentials")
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
        status, reply = send_request(*self.server.upstream, self.command, self.path, body, self.headers["Content-Type"])
        reply = self.server.alter_reply(self.path, reply)
        self.send_response_only(status)
        self.send_header("Content-Length", str(len(reply)))
        self.end_headers()
        self.wfile.write(reply)

    do_GET = do_POST = do_PUT = relay_request
