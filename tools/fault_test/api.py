"""An HTTP client for docs/openapi.json that records every request and response."""

import asyncio
import json
import random
import re
import ssl
import time
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass
from typing import Any

import aiohttp
from blake3 import blake3

from .history import Json, Recorder

SERVER_NAME = "node.pessimist.invalid"
REQUEST_TIMEOUT_SECONDS = 5.0
# A repeated request's timeout grows up to this while every node times out.
MAX_REQUEST_TIMEOUT_SECONDS = 20.0
# The settings that a later request overwrites. Runs and releases are identified by their bodies.
SETTING_PATH = re.compile(r"/v1/(release-hold|schedule|sites/.+/status)")
UPLOAD_PATH = re.compile(r"/v1/sites/.+/uploads/\d+")


def compute_hash(data: bytes) -> str:
    return blake3(data).hexdigest()


@dataclass
class Reply:
    # 0 if no complete response arrived.
    status: int = 0
    body: Any = None
    data: bytes = b""

    @property
    def is_final(self) -> bool:
        return 0 < self.status < 500 and not (self.status == 400 and self.get_error_code() == "transfer_failed")

    def get_error_code(self) -> str | None:
        return self.body.get("code") if isinstance(self.body, dict) else None


@dataclass
class Request:
    method: str
    path: str
    query: Json
    json: Json | None
    data: bytes | AsyncIterator[bytes] | None
    headers: dict[str, str] | None


class Client:
    request_timeout_seconds = REQUEST_TIMEOUT_SECONDS

    def __init__(
        self, name: str, tls_context: ssl.SSLContext, addresses: Mapping[str, str], recorder: Recorder
    ) -> None:
        """`addresses` maps node names to API addresses. Its owner updates it when the membership changes."""
        self.name = name
        self.addresses = addresses
        # The number of the site's enrolments before the one that gave this client its key.
        self.key_index = 0
        self.tls_context = tls_context
        # The query parameter `task` of every request.
        self.task: str | None = None
        self._recorder = recorder
        self._random = random.Random(name)
        # The nodes at which this client's latest request timed out, and the repeated requests that they still get.
        self._hung_nodes: set[str] = set()
        self._probes: dict[tuple[str, str], asyncio.Task[Reply]] = {}
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls_context))

    async def close_session(self) -> None:
        for probe in self._probes.values():
            probe.cancel()
        await asyncio.gather(*self._probes.values(), return_exceptions=True)
        await self._session.close()

    def choose_node(self) -> str:
        """Fails over from hung nodes, as the real client does."""
        return self._random.choice(sorted(self.addresses.keys() - self._hung_nodes) or sorted(self.addresses))

    def _probe_hung_nodes(
        self, method: str, path: str, query: Json | None, request: Json | None, data: bytes | None
    ) -> None:
        """Keeps a read and an upload pending at each hung node, to record its first answers after a pause."""
        for node in self._hung_nodes:
            key = (node, "upload" if method == "PUT" else "read")
            if key not in self._probes or self._probes[key].done():
                self._probes[key] = asyncio.create_task(self.call_node(node, method, path, query, request, data))

    async def _send_request(self, node: str, request: Request) -> Reply:
        async with self._session.request(
            request.method,
            f"https://{self.addresses[node]}{request.path}",
            params=request.query,
            json=request.json,
            data=request.data,
            headers=request.headers,
            server_hostname=SERVER_NAME,
        ) as response:
            return parse_reply(response.status, response.content_type, await response.read())

    async def call_node(
        self,
        node: str,
        method: str,
        path: str,
        query: Json | None = None,
        request: Json | None = None,
        data: bytes | AsyncIterator[bytes] | None = None,
        timeout_seconds: float | None = None,
        headers: dict[str, str] | None = None,
    ) -> Reply:
        """Sends one request. A transport failure or a timeout returns a reply with status 0."""
        reply = Reply()
        if node not in self.addresses:
            return reply
        started = time.monotonic()
        error, timeout_seconds = None, timeout_seconds or self.request_timeout_seconds
        parameters = (query or {}) | ({"task": self.task} if self.task else {})
        try:
            async with asyncio.timeout(timeout_seconds):
                reply = await self._send_request(node, Request(method, path, parameters, request, data, headers))
            self._hung_nodes.discard(node)
        except (aiohttp.ClientError, OSError) as exception:
            if isinstance(exception, TimeoutError) and timeout_seconds >= self.request_timeout_seconds:
                self._hung_nodes.add(node)
            error = repr(exception)[:200]
        finally:
            self._recorder.record_event(
                "call",
                client=self.name,
                key_index=self.key_index,
                node=node,
                method=method,
                path=path,
                query=query,
                request=None if path == "/v1/recovery/decisions" else request,
                started=started,
                status=reply.status,
                body=reply.body | {"decisions": None} if path == "/v1/poll" and reply.body else reply.body,
                body_hash=compute_hash(reply.data),
                error=error,
            )
        return reply

    async def call_cluster(
        self, method: str, path: str, query: Json | None = None, request: Json | None = None, data: bytes | None = None
    ) -> Reply:
        """Repeats a request on random nodes until the reply is final. An interrupted upload is resumed."""
        if method == "GET" or path == "/v1/poll" or (method == "PUT" and UPLOAD_PATH.fullmatch(path)):
            self._probe_hung_nodes(method, path, query, request, data)
        headers = {}
        if SETTING_PATH.fullmatch(path) and (
            revision := (await self.call_cluster("GET", "/v1/status")).body.get("revision")
        ):
            headers["Pessimist-Revision"] = revision
        silent_nodes, timeout_seconds = set[str](), self.request_timeout_seconds
        while True:
            node, offset = self.choose_node(), 0
            if query and data and node in silent_nodes and UPLOAD_PATH.fullmatch(path):
                transfer = await self.call_node(node, "GET", f"{path}/transfer", {"hash": query["hash"]})
                offset = transfer.body["received_bytes"] if transfer.status == 200 else 0
            sent_query, sent_data = ({**query, "offset": offset}, data[offset:]) if query and data else (query, data)
            reply = await self.call_node(node, method, path, sent_query, request, sent_data, timeout_seconds, headers)
            # The node may have dropped the partial upload since it reported `offset`.
            if reply.is_final and (reply.status == 200 or offset == 0):
                return reply
            if reply.status:
                silent_nodes.discard(node)
            else:
                silent_nodes.add(node)
            # Under overload, a fixed timeout would discard every handshake and request before its end.
            if self._hung_nodes >= self.addresses.keys():
                timeout_seconds = min(2 * timeout_seconds, MAX_REQUEST_TIMEOUT_SECONDS)
            await asyncio.sleep(self._random.uniform(0.05, 0.4))


def parse_reply(status: int, content_type: str, content: bytes) -> Reply:
    return Reply(status, parse_json(content) if content_type == "application/json" else None, content)


def parse_json(content: bytes) -> Any:
    """Returns `None` for invalid JSON, which the checker reports."""
    try:
        return json.loads(content)
    except ValueError:
        return None
