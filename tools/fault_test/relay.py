"""TCP relays in front of the replicas, which partition them without root privileges."""

import asyncio
import contextlib
import os
import socket
import struct
from collections.abc import Callable, Iterable
from dataclasses import dataclass

# A node that opened a connection, the node that accepted it, and `request` or `reply`.
Flow = tuple[str, str, str]
Endpoint = tuple[str, int]

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1


@dataclass(eq=False)
class Connection:
    # The local and remote address of the dialling socket.
    endpoints: tuple[Endpoint, Endpoint]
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
            connection = Connection((writer.get_extra_info("peername"), (host, public_port)), node, [writer])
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
            connection.source = self._identify_source(connection)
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

    def _identify_source(self, connection: Connection) -> str:
        """All nodes dial the same address and TLS hides their names, so the socket's owner identifies the source."""
        link = f"socket:[{find_socket_inode(*connection.endpoints)}]"
        for node, pid in self._get_node_pids().items():
            with contextlib.suppress(FileNotFoundError):
                for descriptor in os.listdir(f"/proc/{pid}/fd"):
                    with contextlib.suppress(FileNotFoundError):
                        if os.readlink(f"/proc/{pid}/fd/{descriptor}") == link:
                            return node
        return ""


def find_socket_inode(local: Endpoint, remote: Endpoint) -> int | None:
    """Looks up one TCP socket with sock_diag(7). Reading /proc/net/tcp is slow enough to stall the other links."""
    socket_id = struct.pack(">HH16s16s", local[1], remote[1], socket.inet_aton(local[0]), socket.inet_aton(remote[0]))
    # An `inet_diag_req_v2` for any state, interface and cookie.
    request = struct.pack("=BBxxi36siq", socket.AF_INET, socket.IPPROTO_TCP, -1, socket_id, 0, -1)
    with socket.socket(socket.AF_NETLINK, socket.SOCK_RAW, NETLINK_SOCK_DIAG) as netlink:
        netlink.send(struct.pack("=IHH8x", 16 + len(request), SOCK_DIAG_BY_FAMILY, NLM_F_REQUEST) + request)
        reply = netlink.recv(4096)
    message_type, inode = struct.unpack_from("=4xH78xI", reply)
    return int(inode) if message_type == SOCK_DIAG_BY_FAMILY else None


def list_flows(sources: Iterable[str], destinations: Iterable[str], direction: str) -> list[Flow]:
    return [(source, destination, direction) for source in sources for destination in destinations]


def list_all_flows(side: list[str], other_side: list[str]) -> list[Flow]:
    pairs = [(side, other_side), (other_side, side)]
    return [flow for pair in pairs for direction in ("request", "reply") for flow in list_flows(*pair, direction)]
