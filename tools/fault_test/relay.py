"""TCP relays in front of the replicas, which partition them without root privileges."""

import asyncio
import contextlib
import os
import socket
import struct
import threading
from collections.abc import Callable, Coroutine, Iterable
from dataclasses import dataclass
from multiprocessing.managers import BaseManager
from pathlib import Path
from typing import TypeVar

# A node that opened a connection, the node that accepted it, and `request` or `reply`.
Flow = tuple[str, str, str]
Endpoint = tuple[str, int]
T = TypeVar("T")

NETLINK_SOCK_DIAG = 4
SOCK_DIAG_BY_FAMILY = 20
NLM_F_REQUEST = 1


@dataclass(eq=False)
class Connection:
    # The local and remote address of the dialling socket.
    endpoints: tuple[Endpoint, Endpoint]
    destination: str
    writers: list[asyncio.StreamWriter]
    # `None` until a partition needs it.
    source: str | None = None


class Network:
    """Runs in the process of a `NetworkManager`, which calls the public methods from its own threads."""

    def __init__(self) -> None:
        if not Path("/proc/thread-self/children").exists():
            raise RuntimeError("this kernel lacks /proc/PID/task/TID/children, so a partition would block nothing")
        self._servers: list[asyncio.Server] = []
        self._connections: set[Connection] = set()
        self._blocked_flows: set[Flow] = set()
        self._delay_seconds = 0.0
        self._healed = asyncio.Event()
        self._socket_owners: dict[str, str] = {}
        self._loop = asyncio.new_event_loop()
        threading.Thread(target=self._loop.run_forever, daemon=True).start()

    def _run_coroutine(self, coroutine: Coroutine[None, None, T]) -> T:
        return asyncio.run_coroutine_threadsafe(coroutine, self._loop).result()

    def add_relay(self, node: str, host: str, public_port: int, listen_port: int) -> None:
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
            except OSError:
                writer.close()
            finally:
                self._connections.discard(connection)

        self._servers.append(self._run_coroutine(asyncio.start_server(relay_connection, host, public_port)))

    def block_flows(self, flows: list[Flow]) -> None:
        """Holds the bytes of `flows` back, without closing any connection."""

        async def block_in_loop() -> None:
            self._blocked_flows.update(flows)
            self._healed.clear()

        self._run_coroutine(block_in_loop())

    def heal_partition(self, drops_held_bytes: bool) -> None:
        """Delivers the held bytes late, or closes their connections."""

        async def heal_in_loop() -> None:
            for connection in self._connections:
                if drops_held_bytes and any(self._is_blocked(connection, side) for side in ("request", "reply")):
                    for writer in connection.writers:
                        writer.transport.abort()
            self._blocked_flows.clear()
            self._healed.set()

        self._run_coroutine(heal_in_loop())

    def set_delay(self, delay_seconds: float) -> None:
        """Delays each chunk of up to 64 KiB, in each direction."""
        self._delay_seconds = delay_seconds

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
                if self._delay_seconds:
                    await asyncio.sleep(self._delay_seconds)
                while self._is_blocked(connection, direction):
                    await self._healed.wait()
                if not data or writer.is_closing():
                    return
                writer.write(data)
                await writer.drain()

    def _identify_source(self, connection: Connection) -> str:
        """All nodes dial the same address and TLS hides their names, so the socket's owner identifies the source."""
        if not (inode := find_socket_inode(*connection.endpoints)):
            return ""
        # One scan serves a whole burst of connections.
        if (link := f"socket:[{inode}]") not in self._socket_owners:
            self._socket_owners = find_descriptor_owners(os.getppid())
        return self._socket_owners.get(link, "")


class NetworkManager(BaseManager):
    """Keeps the relays out of the sites' event loop, whose lag would delay every link between the replicas."""

    Network: Callable[[], Network]


NetworkManager.register("Network", Network)


def find_descriptor_owners(parent_pid: int) -> dict[str, str]:
    """Maps the open files of the children of `parent_pid` to the name of the child's working directory."""
    owners, pids = {}, []
    for path in Path(f"/proc/{parent_pid}/task").iterdir():
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            pids += (path / "children").read_text().split()
    for pid in set(pids) - {str(os.getpid())}:
        with contextlib.suppress(FileNotFoundError, ProcessLookupError, PermissionError):
            name = Path(f"/proc/{pid}/cwd").readlink().name
            for descriptor in os.listdir(f"/proc/{pid}/fd"):
                with contextlib.suppress(FileNotFoundError):
                    owners[os.readlink(f"/proc/{pid}/fd/{descriptor}")] = name
    return owners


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
