"""A TCP proxy on loopback whose subclasses route, delay and discard traffic."""

import asyncio
import base64
import contextlib
import http.client
import io
import math
import threading
import time
from collections.abc import Coroutine
from dataclasses import dataclass
from typing import Self, TypeVar

Endpoint = tuple[str, int]
T = TypeVar("T")


@dataclass(eq=False)
class Connection:
    # The local and remote address of the dialling socket.
    endpoints: tuple[Endpoint, Endpoint]
    writers: list[asyncio.StreamWriter]


class Proxy:
    """Runs in its own thread."""

    chunk_bytes = 1 << 16

    def __init__(self) -> None:
        self.connections: set[Connection] = set()
        self._servers: list[asyncio.Server] = []
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        for server in self._servers:
            self._loop.call_soon_threadsafe(server.close)

    async def open_upstream(
        self, connection: Connection, reader: asyncio.StreamReader
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        """Connects to the destination. An `OSError` closes the connection."""
        raise NotImplementedError

    async def admit_chunk(self, connection: Connection, direction: str, data: bytes) -> bool:
        """Returns whether to forward `data`, which is empty at the end. `direction` is `request` or `reply`."""
        raise NotImplementedError

    def run_coroutine(self, coroutine: Coroutine[None, None, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def start_listener(self, host: str = "127.0.0.1", port: int = 0) -> str:
        self._servers.append(self.run_coroutine(asyncio.start_server(self._handle_connection, host, port)))
        return f"{host}:{self._servers[-1].sockets[0].getsockname()[1]}"

    async def _handle_connection(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        connection = Connection((writer.get_extra_info("peername"), writer.get_extra_info("sockname")), [writer])
        self.connections.add(connection)
        try:
            upstream_reader, upstream_writer = await self.open_upstream(connection, reader)
            connection.writers.append(upstream_writer)
            await asyncio.gather(
                self._copy_bytes(connection, "request", reader, upstream_writer),
                self._copy_bytes(connection, "reply", upstream_reader, writer),
            )
        except (OSError, EOFError):
            writer.close()
        finally:
            self.connections.discard(connection)

    async def _copy_bytes(
        self, connection: Connection, direction: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(self.chunk_bytes)
                is_admitted = await self.admit_chunk(connection, direction, data)
                if not data or writer.is_closing():
                    return
                if is_admitted:
                    writer.write(data)
                    await writer.drain()


class SiteProxy(Proxy):
    """A site's CONNECT proxy and link. It connects only to the addresses in `routes`, under the names given there."""

    chunk_bytes = 1 << 14

    def __init__(self, routes: dict[str, str], login: str, bytes_per_second: float = math.inf) -> None:
        super().__init__()
        self.uploaded_byte_count = 0
        self._routes, self._bytes_per_second = routes, bytes_per_second
        self._authorization = "Basic " + base64.b64encode(login.encode()).decode()
        self._link_free_at = {"request": 0.0, "reply": 0.0}
        self._stalled_connections: set[Connection] = set()
        self.address = self.start_listener()

    def stall_tunnels(self) -> None:
        """The open tunnels discard all further data. New ones work."""
        self._stalled_connections = set(self.connections)

    async def open_upstream(
        self, connection: Connection, reader: asyncio.StreamReader
    ) -> tuple[asyncio.StreamReader, asyncio.StreamWriter]:
        request = io.BytesIO(await reader.readuntil(b"\r\n\r\n"))
        target = request.readline().decode().split()[1]
        is_authorized = http.client.parse_headers(request)["Proxy-Authorization"] == self._authorization
        if not is_authorized or target not in self._routes:
            connection.writers[0].write(b"HTTP/1.1 %d Refused\r\n\r\n" % (403 if is_authorized else 407))
            raise ConnectionRefusedError(target)
        upstream = await asyncio.open_connection(*self._routes[target].split(":"))
        connection.writers[0].write(b"HTTP/1.1 200 OK\r\n\r\n")
        return upstream

    async def admit_chunk(self, connection: Connection, direction: str, data: bytes) -> bool:
        start_time = max(self._link_free_at[direction], time.monotonic())
        self._link_free_at[direction] = start_time + len(data) / self._bytes_per_second
        await asyncio.sleep(self._link_free_at[direction] - time.monotonic())
        if direction == "request":
            self.uploaded_byte_count += len(data)
        return connection not in self._stalled_connections
