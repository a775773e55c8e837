"""The client of a site in a large fleet. Like the agent, it uses one HTTP/2 connection to one node."""

import asyncio
import json
import ssl
from collections.abc import AsyncIterator, Mapping
from dataclasses import dataclass, field
from typing import cast
from urllib.parse import urlencode

from h2 import events
from h2.config import H2Configuration
from h2.connection import H2Connection
from h2.exceptions import H2Error

from .api import SERVER_NAME, Client, Reply, Request, parse_reply
from .history import Recorder

# For each request. A stale node can show only in the answers to a site that has just left another one.
NODE_CHANGE_PROBABILITY = 0.03


@dataclass
class Stream:
    # The result is `None` if the stream has failed.
    reply: asyncio.Future[Reply | None]
    headers: dict[bytes, bytes] = field(default_factory=dict)
    chunks: list[bytes] = field(default_factory=list)

    def finish_stream(self, reply: Reply | None) -> None:
        if not self.reply.done():
            self.reply.set_result(reply)


class Connection(asyncio.Protocol):
    """Raises `OSError` for every failure of the transport or the protocol."""

    def __init__(self, address: str, tls_context: ssl.SSLContext) -> None:
        self.request_count = 0
        self.is_closed = False
        self._address, self._tls_context = address, tls_context
        self._protocol = H2Connection(H2Configuration(validate_outbound_headers=False))
        self._transport: asyncio.Transport | None = None
        self._connect_lock = asyncio.Lock()
        self._streams: dict[int, Stream] = {}
        self._data_event = asyncio.Event()

    def connection_made(self, transport: asyncio.BaseTransport) -> None:
        self._transport = cast(asyncio.Transport, transport)
        self._protocol.initiate_connection()

    def connection_lost(self, _: Exception | None) -> None:
        self.close_connection()

    def close_connection(self) -> None:
        self.is_closed = True
        if self._transport:
            self._transport.abort()
        for stream in self._streams.values():
            stream.finish_stream(None)
        self._data_event.set()

    def data_received(self, data: bytes) -> None:
        try:
            for event in self._protocol.receive_data(data):
                self._process_event(event)
            self._flush_frames()
        except H2Error:
            self.close_connection()
        self._data_event.set()

    def _process_event(self, event: events.Event) -> None:
        stream = self._streams.get(getattr(event, "stream_id", 0))
        if isinstance(event, events.DataReceived):
            self._protocol.acknowledge_received_data(event.flow_controlled_length, event.stream_id)
        match event:
            case events.ConnectionTerminated():
                self.close_connection()
            case events.ResponseReceived() if stream:
                stream.headers = dict(event.headers)
            case events.DataReceived() if stream:
                stream.chunks.append(event.data)
            case events.StreamEnded() if stream:
                status, content_type = int(stream.headers[b":status"]), stream.headers.get(b"content-type", b"")
                stream.finish_stream(parse_reply(status, content_type.decode(), b"".join(stream.chunks)))
            case events.StreamReset() if stream:
                stream.finish_stream(None)

    def _flush_frames(self) -> None:
        if self._transport and not self.is_closed and (data := self._protocol.data_to_send()):
            self._transport.write(data)

    async def _open_transport(self) -> None:
        async with self._connect_lock:
            if not self._transport:
                host, port = self._address.rsplit(":", 1)
                await asyncio.get_running_loop().create_connection(
                    lambda: self, host, int(port), ssl=self._tls_context, server_hostname=SERVER_NAME
                )
        if self.is_closed:
            raise ConnectionResetError("the connection has closed")

    async def _send_data(self, stream_id: int, data: bytes) -> None:
        """Stops when the node has answered, which it may do before it has read the body."""
        while data and not self._streams[stream_id].reply.done():
            window_bytes = self._protocol.local_flow_control_window(stream_id)
            if size_bytes := min(window_bytes, self._protocol.max_outbound_frame_size):
                self._protocol.send_data(stream_id, data[:size_bytes])
                data = data[size_bytes:]
            else:
                self._flush_frames()
                self._data_event.clear()
                await self._data_event.wait()

    async def _send_body(self, stream_id: int, body: bytes | AsyncIterator[bytes]) -> None:
        if isinstance(body, bytes):
            await self._send_data(stream_id, body)
        else:
            async for chunk in body:
                await self._send_data(stream_id, chunk)
                self._flush_frames()
        if not self._streams[stream_id].reply.done():
            self._protocol.end_stream(stream_id)

    async def send_request(self, request: Request) -> Reply:
        await self._open_transport()
        path = f"{request.path}?{urlencode(request.query)}"
        headers = {":method": request.method, ":scheme": "https", ":authority": SERVER_NAME, ":path": path}
        headers |= ({} if request.json is None else {"content-type": "application/json"}) | (request.headers or {})
        body = request.data if request.json is None else json.dumps(request.json).encode()
        stream_id = self._protocol.get_next_available_stream_id()
        stream = self._streams[stream_id] = Stream(asyncio.get_running_loop().create_future())
        try:
            self._protocol.send_headers(stream_id, list(headers.items()), end_stream=body is None)
            if body is not None:
                await self._send_body(stream_id, body)
            self._flush_frames()
            reply = await stream.reply
        except H2Error as error:
            self.close_connection()
            raise ConnectionResetError(repr(error)) from error
        finally:
            del self._streams[stream_id]
            if not self.is_closed and (state := self._protocol.streams.get(stream_id)) and not state.closed:
                self._protocol.reset_stream(stream_id)
                self._flush_frames()
        if reply is None:
            raise ConnectionResetError(f"stream {stream_id} was reset, or its connection has closed")
        return reply


class Http2Client(Client):
    # About what the agent allows a silent node in such a fleet, after a long poll.
    request_timeout_seconds = 10.0

    def __init__(
        self, name: str, tls_context: ssl.SSLContext, addresses: Mapping[str, str], recorder: Recorder
    ) -> None:
        super().__init__(name, tls_context, addresses, recorder)
        tls_context.set_alpn_protocols(["h2"])
        self._node: str | None = None
        self._connections: dict[str, Connection] = {}

    def choose_node(self) -> str:
        if self._node not in self.addresses or self._random.random() < NODE_CHANGE_PROBABILITY:
            self._node = super().choose_node()
        assert self._node
        return self._node

    async def _send_request(self, node: str, request: Request) -> Reply:
        if node not in self._connections or self._connections[node].is_closed:
            self._connections[node] = Connection(self.addresses[node], self.tls_context)
        connection, reply = self._connections[node], Reply()
        connection.request_count += 1
        try:
            reply = await connection.send_request(request)
            return reply
        finally:
            connection.request_count -= 1
            if node == self._node and not reply.is_final:
                self._node = None
            for other_node, other in self._connections.items():
                if other_node != self._node and not other.request_count and not other.is_closed:
                    other.close_connection()

    async def close_session(self) -> None:
        await super().close_session()
        for connection in self._connections.values():
            connection.close_connection()
