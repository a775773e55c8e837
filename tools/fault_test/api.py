"""An HTTP client for docs/openapi.json that records every request and response."""

import asyncio
import json
import random
import ssl
import time
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any

import aiohttp
from blake3 import blake3

from .history import Json, Recorder

SERVER_NAME = "node.pessimist.invalid"
REQUEST_TIMEOUT_SECONDS = 5.0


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


class Client:
    def __init__(self, name: str, tls_context: ssl.SSLContext, addresses: dict[str, str], recorder: Recorder) -> None:
        """`addresses` maps node names to API addresses. Its owner updates it when the membership changes."""
        self.name = name
        self.addresses = addresses
        # The number of the site's enrolments before the one that gave this client its key.
        self.key_index = 0
        self.tls_context = tls_context
        self._recorder = recorder
        self._random = random.Random(name)
        self._session = aiohttp.ClientSession(connector=aiohttp.TCPConnector(ssl=tls_context))

    async def close_session(self) -> None:
        await self._session.close()

    def choose_node(self) -> str:
        return self._random.choice(sorted(self.addresses))

    async def call_node(
        self,
        node: str,
        method: str,
        path: str,
        query: Json | None = None,
        request: Json | None = None,
        data: bytes | AsyncIterator[bytes] | None = None,
        timeout_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> Reply:
        """Sends one request. A transport failure or a timeout returns a reply with status 0."""
        reply = Reply()
        if node not in self.addresses:
            return reply
        started = time.monotonic()
        error = None
        try:
            async with (
                asyncio.timeout(timeout_seconds),
                self._session.request(
                    method,
                    f"https://{self.addresses[node]}{path}",
                    params=query,
                    json=request,
                    data=data,
                    server_hostname=SERVER_NAME,
                ) as response,
            ):
                content = await response.read()
                is_json = response.content_type == "application/json"
                reply = Reply(response.status, parse_json(content) if is_json else None, content)
        except (aiohttp.ClientError, OSError) as exception:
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
                request=request,
                started=started,
                status=reply.status,
                body=reply.body,
                body_hash=compute_hash(reply.data),
                error=error,
            )
        return reply

    async def call_cluster(
        self, method: str, path: str, query: Json | None = None, request: Json | None = None, data: bytes | None = None
    ) -> Reply:
        """Repeats a request on random nodes until the reply is final."""
        while not (reply := await self.call_node(self.choose_node(), method, path, query, request, data)).is_final:
            await asyncio.sleep(self._random.uniform(0.05, 0.4))
        return reply


def parse_json(content: bytes) -> Any:
    """Returns `None` for invalid JSON, which the checker reports."""
    try:
        return json.loads(content)
    except ValueError:
        return None
