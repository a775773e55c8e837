"""TCP relays in front of the replicas, which partition them without root privileges."""

import asyncio
import contextlib
import os
import socket
from collections.abc import Callable, Iterable
from dataclasses import dataclass
from pathlib import Path

# A node that opened a connection, the node that accepted it, and `request` or `reply`.
Flow = tuple[str, str, str]


@dataclass(eq=False)
class Connection:
    # The local and remote address of the dialling socket, as in /proc/net/tcp.
    endpoints: tuple[str, str]
    destination: str
    writers: list[asyncio.StreamWriter]
    # `None` until a partition needs it, and empty for a site.
    source: str | None = None


class Network:
    def __init__(self, get_node_pids: Callable[[], dict[str, int]]) -> None:
        self._get_node_pids = get_node_pids
        self._servers: list[asyncio.Server] = []
        self._connections: set[Connection] = set()
        self._blocked_flows: set[Flow] = set()
        self._healed = asyncio.Event()

    async def add_relay(self, node: str, host: str, public_port: int, listen_port: int) -> None:
        async def relay_connection(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            endpoints = format_endpoint(*writer.get_extra_info("peername")), format_endpoint(host, public_port)
            connection = Connection(endpoints, node, [writer])
            self._connections.add(connection)
            try:
                node_reader, node_writer = await asyncio.open_connection(host, listen_port)
                connection.writers.append(node_writer)
                await asyncio.gather(
                    self._copy_bytes(connection, "request", reader, node_writer),
                    self._copy_bytes(connection, "reply", node_reader, writer),
                )
            except (OSError, asyncio.CancelledError):
                writer.close()
            finally:
                self._connections.discard(connection)

        self._servers.append(await asyncio.start_server(relay_connection, host, public_port))

    def block_flows(self, flows: Iterable[Flow]) -> None:
        """Holds the bytes of `flows` back, without closing any connection."""
        self._blocked_flows.update(flows)
        self._healed.clear()

    def heal_partition(self, drops_held_bytes: bool) -> None:
        """Delivers the held bytes late, or closes their connections."""
        for connection in self._connections:
            if drops_held_bytes and any(self._is_blocked(connection, side) for side in ("request", "reply")):
                for writer in connection.writers:
                    writer.transport.abort()
        self._blocked_flows.clear()
        self._healed.set()

    def close(self) -> None:
        for server in self._servers:
            server.close()

    def _is_blocked(self, connection: Connection, direction: str) -> bool:
        if self._blocked_flows and connection.source is None:
            self._identify_sources()
        return (connection.source, connection.destination, direction) in self._blocked_flows

    async def _copy_bytes(
        self, connection: Connection, direction: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter
    ) -> None:
        with contextlib.suppress(OSError), contextlib.closing(writer):
            while True:
                data = await reader.read(1 << 16)
                while self._is_blocked(connection, direction):
                    await self._healed.wait()
                if not data or writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()

    def _identify_sources(self) -> None:
        """All nodes dial the same address and TLS hides their names, so the socket's owner identifies the source."""
        owners = {}
        for node, pid in self._get_node_pids().items():
            with contextlib.suppress(OSError):
                for descriptor in os.listdir(f"/proc/{pid}/fd"):
                    with contextlib.suppress(OSError):
                        owners[os.readlink(f"/proc/{pid}/fd/{descriptor}")] = node
        rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines()[1:])
        sources = {(row[1], row[2]): owners.get(f"socket:[{row[9]}]", "") for row in rows}
        for connection in self._connections:
            # A read of /proc/net/tcp can skip a row while the table changes. Such a connection is looked up again.
            connection.source = connection.source or sources.get(connection.endpoints)


def format_endpoint(host: str, port: int) -> str:
    return f"{socket.inet_aton(host)[::-1].hex().upper()}:{port:04X}"


def list_flows(sources: Iterable[str], destinations: Iterable[str], direction: str) -> list[Flow]:
    return [(source, destination, direction) for source in sources for destination in destinations]


def list_all_flows(side: list[str], other_side: list[str]) -> list[Flow]:
    pairs = [(side, other_side), (other_side, side)]
    return [flow for pair in pairs for direction in ("request", "reply") for flow in list_flows(*pair, direction)]
