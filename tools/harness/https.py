"""Blocking HTTPS requests with a credentials directory."""

import contextlib
import http.client
import json
import ssl
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

TIMEOUT_SECONDS = 240


@dataclass
class Reply:
    status: int
    body: bytes
    # Excludes the TLS handshake.
    seconds: float

    def parse_json(self) -> Any:
        assert self.status == 200, self.body
        return json.loads(self.body)


def create_tls_context(credentials_directory: Path, purpose: ssl.Purpose = ssl.Purpose.SERVER_AUTH) -> ssl.SSLContext:
    context = ssl.create_default_context(purpose, cafile=credentials_directory / "ca.pem")
    context.load_cert_chain(credentials_directory / "certificate.pem", credentials_directory / "key.pem")
    return context


def send_request(
    address: str,
    credentials_directory: Path,
    method: str,
    path: str,
    body: object = None,
    timeout_seconds: float = TIMEOUT_SECONDS,
    headers: dict[str, str] | None = None,
) -> Reply:
    """`body` is bytes or a JSON value."""
    context = create_tls_context(credentials_directory)
    encoded = body if body is None or isinstance(body, bytes) else json.dumps(body).encode()
    connection = http.client.HTTPSConnection(address, context=context, timeout=timeout_seconds)
    with contextlib.closing(connection):
        connection.connect()
        started_at = time.monotonic()
        connection.request(method, path, encoded, {"Content-Type": "application/json"} | (headers or {}))
        response = connection.getresponse()
        return Reply(response.status, response.read(), time.monotonic() - started_at)
