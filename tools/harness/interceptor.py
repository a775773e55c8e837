"""A CONNECT proxy that keeps a copy of an operator's changes, in order to deliver them late."""

import contextlib
import http.client
import ssl
import threading
from dataclasses import dataclass
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Literal

from .https import Reply, create_tls_context, send_request

# What becomes of the first attempt of a change. `all_requests` loses every attempt.
Loss = Literal["request", "reply", "all_requests"]


@dataclass
class CapturedRequest:
    address: str
    method: str
    path: str
    body: bytes
    headers: dict[str, str]


class Interceptor(ThreadingHTTPServer):
    """Terminates TLS with a node's credentials, because only a request's method tells a change from a read."""

    def __init__(self, node_directory: Path, operator_directory: Path, loss: Loss) -> None:
        super().__init__(("127.0.0.1", 0), TunnelHandler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.tls_context = create_tls_context(node_directory, ssl.Purpose.CLIENT_AUTH)
        self.changes: list[CapturedRequest] = []
        self._operator_directory, self._loss = operator_directory, loss
        threading.Thread(target=self.serve_forever, daemon=True).start()

    def server_close(self) -> None:
        self.shutdown()
        super().server_close()

    def deliver_request(self, request: CapturedRequest, address: str | None = None) -> Reply:
        arguments = self._operator_directory, request.method, request.path, request.body
        return send_request(address or request.address, *arguments, headers=request.headers)

    def forward_request(self, request: CapturedRequest) -> Reply | None:
        """Returns `None` if the connection is to break instead."""
        if request.method == "GET" or request.path == "/v1/renew":
            return self.deliver_request(request)
        self.changes.append(request)
        if self._loss == "all_requests":
            # A final error spares the caller the command's 30 s of retries.
            return Reply(400, b"the proxy holds the request", 0)
        if len(self.changes) > 1:
            return self.deliver_request(request)
        if self._loss == "reply":
            self.deliver_request(request)
        return None


class TunnelHandler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    server: Interceptor

    def handle(self) -> None:
        with contextlib.suppress(OSError, http.client.HTTPException):
            super().handle()

    def do_CONNECT(self) -> None:
        self._target_address = self.path
        self.wfile.write(b"HTTP/1.1 200 OK\r\n\r\n")
        self.finish()
        with self.server.tls_context.wrap_socket(self.request, server_side=True) as self.request:
            self.setup()
            self.handle_one_request()
        self.close_connection = True

    def forward_request(self) -> None:
        body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
        headers = {name.title(): value for name, value in self.headers.items()}
        reply = self.server.forward_request(
            CapturedRequest(self._target_address, self.command, self.path, body, headers)
        )
        if reply:
            self.send_response_only(reply.status)
            self.send_header("Content-Length", str(len(reply.body)))
            self.send_header("Connection", "close")
            self.end_headers()
            self.wfile.write(reply.body)
        self.close_connection = True

    do_GET = do_POST = do_PUT = do_DELETE = forward_request
